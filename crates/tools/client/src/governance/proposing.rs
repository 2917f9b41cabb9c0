//! From an operator's request to the motion that the operators pass round.

use super::{Failure, Plan, Wish, plan, present};
use crate::Nodes;
use anyhow::{Result, ensure};
use std::{num::ParseIntError, str::FromStr};
use stepwise_types::{Height, api::Governance, encode, governance::Action, limits::MAX_MOTION_BYTES};

/// The height of a change, written `HEIGHT` or `+BLOCKS`.
#[derive(Clone, Copy)]
pub enum Target {
    /// This one.
    At(Height),
    /// So many blocks from now.
    Ahead(u64),
}

impl Target {
    /// The wish for the `action` at this height.
    pub fn wish(self, chain: &Governance, action: impl FnOnce(Height) -> Action) -> Wish {
        match self {
            Self::At(height) => Wish::Exactly(action(height)),
            Self::Ahead(blocks) => Wish::Ahead(action(chain.height.saturating_add(blocks)), blocks),
        }
    }
}

impl FromStr for Target {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(if text.starts_with('+') { Self::Ahead } else { Self::At })
    }
}

/// What comes of the wish that `choose` makes of a view, and the view on which that was judged. That is `chain`, unless
/// its age could mislead.
pub async fn propose(
    nodes: &Nodes,
    mut chain: Governance,
    choose: impl Fn(&Governance) -> Result<Wish>,
    blocks: u64,
) -> Result<(Governance, Plan)> {
    let plan_on = async |chain: &Governance| anyhow::Ok(plan(nodes, chain, &choose(chain)?, blocks).await?);
    let plan = match plan_on(&chain).await {
        Ok(plan @ Plan::Approve(_)) if choose(&chain)?.can_skip_present() => plan,
        _ => {
            chain = present(nodes).await?;
            plan_on(&chain).await?
        }
    };
    if let Plan::Approve(motion) = &plan {
        motion
            .check_bounds()
            .map_err(|reason| Failure::Declined(format!("{reason}, so nothing was signed")))?;
        let size = encode(motion).len();
        ensure!(
            size <= MAX_MOTION_BYTES,
            "the motion takes {size} bytes, and the limit is {MAX_MOTION_BYTES}"
        );
    }
    Ok((chain, plan))
}
