//! `stepwise node accept-clock`.

use crate::output::Output;
use serde_json::json;
use std::{path::PathBuf, time::SystemTime};
use stepwise_home::Home;
use stepwise_witness::ClockFiles;

#[derive(clap::Args)]
pub struct AcceptClock {
    /// The validator's folder
    #[arg(long, env = "STEPWISE_HOME", value_name = "DIR")]
    home: PathBuf,
}

impl AcceptClock {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let now = SystemTime::now();
        ClockFiles::of(&Home::open(&self.home)?)?.accept(now)?;
        let time = humantime::format_rfc3339_seconds(now).to_string();
        let text =
            format_args!("this validator takes {time} as the time; timestamps follow once a quorum has");
        output.print(&json!({ "time": time }), text)
    }
}
