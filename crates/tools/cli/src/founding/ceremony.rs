//! `ceremony`: founds a network without any private key leaving its operator's machine.

use crate::output::{Exit, Output};
use serde_json::json;
use std::path::PathBuf;
use stepwise_admin::ceremony::{self, Assemble, CARD, Check, Join, Seat};
use stepwise_home::{Card, CeremonyError};
use stepwise_types::Genesis;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make your private keys, and a public card to send to the others
    Card {
        /// Your name, as the roster has it
        #[arg(long)]
        name: String,
        /// Where the other validators reach yours
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Use this key file as your operator's key, such as one that names a key in an HSM [default: a new key]
        #[arg(long, value_name = "FILE")]
        operator_key: Option<PathBuf>,
        /// A new folder, for validator.key, operator/0.key and card.json
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Put everyone's cards into a charter. It needs no key, and nobody need trust who does it
    Assemble(Assemble),
    /// Check a charter, and print its terms and chain id
    Check(Check),
    /// Check a charter, find your own card in it, and write your validator's home
    ///
    /// It needs --genesis, or --chain-id from an operator who has it. Else the assembler could choose the balances.
    #[command(group = clap::ArgGroup::new("accounts").args(["genesis", "chain_id"]).required(true).multiple(true))]
    Join(Box<Join>),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    perform(command, output).map_err(|error| match error.downcast::<CeremonyError>() {
        Ok(faults) => Exit::CheckFailed(faults.to_string()).into(),
        Err(error) => error,
    })
}

pub fn ask_for_witness(seat: &Seat) {
    if seat.witness.is_none() {
        eprintln!(
            "This validator has no remote witness, so it needs a person if over a third of the validators reboot at \
             once. Set `witness` and `witness_key` in its config.toml to a node of yours in another region. \
             `stepwise node witness` makes one."
        );
    }
}

fn perform(command: Command, output: Output) -> anyhow::Result<()> {
    let (charter, genesis) = match command {
        Command::Card { name, address, operator_key, out } => {
            let card = ceremony::card(&name, &address, operator_key.as_deref(), &out)
                .map_err(|error| anyhow::anyhow!("{error:#}"))?;
            let text = format!(
                "Send {} to the others. The keys beside it are private.\nOnly this machine's memory knows that they \
                 are new, so do not reboot it before the chain has begun.",
                out.join(CARD).display()
            );
            return output.print(&card, text);
        }
        Command::Assemble(assemble) => assemble.run()?,
        Command::Check(check) => check.run()?,
        Command::Join(join) => {
            let (charter, genesis, has_mark) = join.run()?;
            ask_for_witness(&join.seat);
            if !has_mark {
                eprintln!(
                    "This machine does not know these keys to be new. If the chain has not begun, start the node, and \
                     run `stepwise deploy found --node URL` on the machine that made them."
                );
            }
            (charter, genesis)
        }
    };
    let Genesis { ledger_root, code_hash, params, members, held_calls, .. } = &genesis;
    let describe = |Card { name, address, operator, validator, .. }: &Card| {
        format!("{name} at {address}\n  operator   {operator}\n  validator  {}", validator.identity)
    };
    let mut lines: Vec<_> = charter.cards.iter().map(describe).collect();
    lines.extend((!held_calls.is_empty()).then(|| format!("SUSPENDED    {held_calls}")));
    lines.extend([
        format!("operators    {}", charter.cards.len()),
        format!("members      {}", members.len()),
        format!("ledger root  {ledger_root}"),
        format!("code         {code_hash}"),
        format!("terms        {}", serde_json::to_string(params)?),
        format!("capacity     {}", stepwise_types::capacity::minimum_machine(params.capacity())),
        format!("chain        {}", genesis.chain_id()),
    ]);
    output.print(&json!({ "chain_id": genesis.chain_id(), "charter": charter }), lines.join("\n"))
}
