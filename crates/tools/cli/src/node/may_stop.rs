//! `node may-stop`: whether the chain would go on without the node on this machine.

use super::settings::Settings;
use crate::output::{Exit, Output};
use anyhow::ensure;
use serde_json::json;
use std::path::PathBuf;
use stepwise_admin::may_stop;
use stepwise_admin::processes::local_client;
use stepwise_client::Client;
use stepwise_home::WitnessHome;
use stepwise_types::api::Leave;

const ONLY_A_WITNESS: &str = "it is only a witness, and follows no chain. Its validators cannot vote without it, so run \
                              `node may-stop` for each of them, and stop it once all have leave";

#[derive(clap::Args)]
pub struct MayStop {
    /// The node's folder
    #[arg(long, env = "STEPWISE_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Another node of the chain. A validator that was off at its removal has no peer left that could tell it
    #[arg(long, alias = "witness", value_name = "URL")]
    ask: Option<Client>,
    #[command(flatten)]
    settings: Settings,
}

impl MayStop {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let leave = if WitnessHome::open(&self.home)?.is_some() {
            Leave::no(ONLY_A_WITNESS.to_owned())
        } else {
            let home = self.settings.open(&self.home)?;
            may_stop::decide(&home, &local_client(&home)?, self.ask.as_ref()).await?
        };
        let (may_stop, reason) = (leave.may_stop, leave.to_string());
        output.print(&json!({ "may_stop": may_stop, "reason": reason }), &reason)?;
        ensure!(may_stop, Exit::CheckFailed("the node may not stop now".to_owned()));
        Ok(())
    }
}
