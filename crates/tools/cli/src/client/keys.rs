//! `keys`: make and inspect Ed25519 keys.

use crate::output::Output;
use serde_json::json;
use std::path::PathBuf;
use stepwise_client::keys;
use stepwise_types::SecretKey;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write private keys that only you can read, and public.txt with one public key a line
    New {
        /// How many keys
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        count: u32,
        /// A folder that holds no keys yet
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Print the public half of a key file, or of each key in a folder
    Show {
        /// A key file or a folder of them
        path: PathBuf,
    },
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let public = |keys: &[SecretKey]| keys.iter().map(|key| key.public().to_string()).collect::<Vec<_>>();
    match command {
        Command::New { count, out } => {
            let keys: Vec<_> = (0..count).map(|_| keys::generate()).collect();
            keys::write_folder(&out, &keys)?;
            let list = out.join(keys::PUBLIC_FILE);
            let text =
                format!("wrote {count} to {}; the public keys are in {}", out.display(), list.display());
            output.print(&json!({ "dir": out.to_string_lossy(), "public": public(&keys) }), text)
        }
        Command::Show { path } => {
            let public = public(&keys::read(&path)?);
            output.print(&json!({ "public": public }), public.join("\n"))
        }
    }
}
