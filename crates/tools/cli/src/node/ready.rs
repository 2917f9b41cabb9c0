//! `node ready`.

use super::settings::Settings;
use crate::output::{Exit, Output, text};
use anyhow::bail;
use serde_json::json;
use std::path::PathBuf;
use stepwise_admin::ready::{Check, Expected};
use stepwise_types::api::Condition;

#[derive(clap::Args)]
pub struct Ready {
    /// The node's folder
    #[arg(long, env = "STEPWISE_HOME", value_name = "DIR")]
    home: PathBuf,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    settings: Settings,
}

impl Ready {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (checks, condition) = self.expected.check(&self.settings.open(&self.home)?).await?;
        let failed: Vec<_> = checks.iter().filter(|check| !check.holds).map(|check| check.name).collect();
        let line = |it: &Check| {
            format!("{:<5}{}\n", if it.holds { "ok" } else { "FAIL" }, text::row(it.name, &it.detail))
        };
        let lines = checks.iter().map(line).collect::<String>()
            + if failed.is_empty() { "ready" } else { "not ready" };
        output.print(&json!({ "ready": failed.is_empty(), "checks": checks }), lines)?;
        match condition {
            Some(Condition::Halted) => bail!(Exit::Halted("the node has halted".to_owned())),
            _ if failed.is_empty() => Ok(()),
            _ => bail!(Exit::CheckFailed(format!("these checks failed: {}", failed.join(", ")))),
        }
    }
}
