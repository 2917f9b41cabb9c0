//! `keys`: make and inspect Ed25519 keys, and change which sign for a member.

use crate::{
    arguments::Connection,
    output::{Output, text},
};
use anyhow::ensure;
use serde_json::json;
use std::{collections::BTreeSet, path::PathBuf};
use stepwise_admin::certificates::Certify;
use stepwise_client::{Signer, keys, payment::MemberKey};
use stepwise_types::{Hash, PublicKey, Signing, api::Member};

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
    /// List the keys that sign for a member
    List {
        /// The member's id, which is its first key
        #[arg(long, value_name = "ID", env = "STEPWISE_MEMBER")]
        member: PublicKey,
        #[command(flatten)]
        connection: Connection,
    },
    /// Let more keys sign for your member, and wait until that is final
    Add(Change),
    /// Stop keys from signing for your member, and wait until that is final
    Revoke(Change),
    /// Issue a TLS certificate for a node, a member or an operator
    Certify(Certify),
}

#[derive(clap::Args)]
pub struct Change {
    /// Public keys, as 64 hex digits each
    #[arg(required = true, value_name = "PUBLIC_KEY")]
    changed: Vec<PublicKey>,
    /// The file of a key that signs for the member now, and stays
    #[arg(long, value_name = "FILE", env = "STEPWISE_KEY")]
    key: PathBuf,
    /// The member's id, if that key is not its first
    #[arg(long, value_name = "ID", env = "STEPWISE_MEMBER")]
    member: Option<PublicKey>,
    /// Sign for no other chain than this
    #[arg(long, value_name = "HASH")]
    chain_id: Option<Hash>,
    #[command(flatten)]
    connection: Connection,
}

impl Change {
    async fn run(self, adds: bool) -> anyhow::Result<Member> {
        let MemberKey { member, key } = MemberKey::new(Signer::read_file(&self.key)?, self.member);
        let before = self.connection.for_reading()?.member(member, self.chain_id).await?;
        // Otherwise a mistyped key would pass for revoked.
        for changed in &self.changed {
            ensure!(
                adds || before.keys.contains(changed),
                "{changed} is not among the keys of {member}, so nothing was signed"
            );
        }
        let edit = |keys: &mut BTreeSet<PublicKey>| match adds {
            true => keys.extend(&self.changed),
            false => keys.retain(|key| !self.changed.contains(key)),
        };
        self.connection.for_writing()?.change_keys(before, &key, edit).await
    }
}

fn print(Member { member, keys, sequence, .. }: Member, output: Output) -> anyhow::Result<()> {
    let rows =
        keys.iter().fold(text::row("member", member), |rows, key| rows + "\n" + &text::row("key", key));
    output.print(&json!({ "member": member, "keys": keys, "sequence": sequence }), rows)
}

fn public(keys: &[impl Signing]) -> Vec<String> {
    keys.iter().map(|key| key.public().to_string()).collect()
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List { member, connection } => {
            print(connection.for_reading()?.member(member, None).await?, output)
        }
        Command::Add(change) => print(change.run(true).await?, output),
        Command::Revoke(change) => print(change.run(false).await?, output),
        Command::New { count, out } => {
            let keys: Vec<_> = (0..count).map(|_| keys::generate()).collect();
            keys::write_folder(&out, &keys)?;
            let list = out.join(keys::PUBLIC_FILE);
            let text =
                format!("wrote {count} to {}; the public keys are in {}", out.display(), list.display());
            output.print(&json!({ "dir": out.to_string_lossy(), "public": public(&keys) }), text)
        }
        Command::Certify(certify) => {
            let [authority, certificate, key] = {
                let name = certify.run()?;
                ["ca.crt".to_owned(), format!("{name}.crt"), format!("{name}.key")]
                    .map(|it| certify.out.join(it))
            };
            let text = format!(
                "wrote {}, which holds a private key. Keep a copy of {}, so that you can withdraw it",
                certify.out.display(),
                certificate.display()
            );
            output.print(&json!({ "authority": authority, "certificate": certificate, "key": key }), text)
        }
        Command::Show { path } => {
            let public = public(&Signer::read(&path)?);
            output.print(&json!({ "public": public }), public.join("\n"))
        }
    }
}
