//! `upgrade roster`: the motion that changes validators and operators.

use super::motion::Draft;
use crate::{files::read_json, output::Output};
use anyhow::Context;
use std::path::PathBuf;
use stepwise_client::governance::Target;
use stepwise_home::Card;
use stepwise_types::{Height, Newcomer, PublicKey, RosterChange, governance::Action};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Roster {
    /// The first block of the new roster: a height, or +N for N blocks from now
    #[arg(long)]
    height: Target,
    /// Add the validator on this card, which `ceremony card` wrote
    #[arg(long, value_name = "CARD", group = "change")]
    add_validator: Vec<PathBuf>,
    /// Remove the validator with this identity
    #[arg(long, value_name = "KEY", group = "change")]
    remove_validator: Vec<PublicKey>,
    /// Add this operator's public key
    #[arg(long, value_name = "KEY", group = "change")]
    add_operator: Vec<PublicKey>,
    /// Remove this operator's public key
    #[arg(long, value_name = "KEY", group = "change")]
    remove_operator: Vec<PublicKey>,
    #[command(flatten)]
    draft: Draft,
}

impl Roster {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let newcomer = |path: &PathBuf| {
            let card: Card = read_json(path, "a card")?;
            card.check().with_context(|| path.display().to_string())?;
            anyhow::Ok(Newcomer { validator: card.validator, address: card.address })
        };
        let add_validators: Vec<_> = self.add_validator.iter().map(newcomer).collect::<Result<_, _>>()?;
        let change = |height: Height| RosterChange {
            height,
            remove_validators: self.remove_validator.clone(),
            add_validators: add_validators.clone(),
            remove_operators: self.remove_operator.clone(),
            add_operators: self.add_operator.clone(),
        };
        self.draft
            .wish(output, |chain| Ok(self.height.wish(chain, |height| Action::Roster(change(height)))))
            .await
    }
}
