//! Gives a final block the form in which it was proposed.
//!
//! Consensus builds only on that form, which has the view, the leader and the parent's commitment. A history keeps none of
//! them, but seals show them all. The block's own seal signs the result, so a wrong one is never taken.

use crate::protocol::{Code, Committee, Envelope, Finalization, Origin};
use commonware_consensus::{
    marshal::coding::types::{CodedBlock, coding_config_for_participants},
    types::{Round, View},
};
use commonware_cryptography::{Committable, Sha256};
use commonware_parallel::Sequential;
use stepwise_types::{Block, Header, Seal};

/// The most blocks that are encoded in one search.
const ATTEMPTS: usize = 64;

/// Final blocks of which only the last has a seal.
pub struct SealedRun {
    /// The header before them, and its seal unless the term follows that block.
    pub before: (Header, Option<Seal>),
    /// The blocks, oldest first.
    pub blocks: Vec<Block>,
}

/// The last block of `run`, which `sealed` makes final. A seal names its parent's view, and earlier ones are searched for.
pub async fn as_proposed(
    committee: &Committee,
    SealedRun { before: (header, seal), blocks }: SealedRun,
    sealed: &Finalization,
) -> Option<CodedBlock<Envelope, Code, Sha256>> {
    let (peers, proposal) = (committee.peers(), &sealed.proposal);
    let coding = coding_config_for_participants(peers.len() as u16);
    let encode =
        |envelope: Envelope| CodedBlock::<_, Code, Sha256>::encode(envelope.digested(), coding, &Sequential);
    let first = if header.height == committee.base() {
        (View::zero(), encode(Envelope::genesis(header, peers[0].clone())).await.commitment())
    } else {
        let earlier = committee.open(&header, &seal?)?.proposal;
        (earlier.round.view(), earlier.payload)
    };
    let (last, parent_view) = (proposal.round.view().get(), proposal.parent.get());
    let (mut open, mut attempts) = (vec![(0, first)], 0..ATTEMPTS);
    while let Some((index, parent)) = open.pop() {
        let later = (blocks.len().checked_sub(index + 1)?) as u64;
        let views = match later {
            0 => last..=last,
            1 => parent_view..=parent_view,
            _ => parent.0.get() + 1..=parent_view.saturating_sub(later - 1),
        };
        for view in views {
            attempts.next()?;
            let (round, leader) =
                (Round::new(proposal.round.epoch(), View::new(view)), committee.leader_index(view));
            let origin = Origin { round, leader: peers[leader].clone(), parent };
            let coded = encode(Envelope::new(origin, blocks[index].clone(), committee.base()).ok()?).await;
            if later > 0 {
                open.push((index + 1, (round.view(), coded.commitment())));
            } else if coded.commitment() == proposal.payload {
                return Some(coded);
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::tests::founded;
    use futures::executor::block_on;
    use stepwise_types::Body;

    #[test]
    fn a_block_is_rebuilt_through_unsealed_ones_and_only_as_its_seal_names_it() {
        let (keys, genesis) = founded(4);
        let committee = crate::protocol::Epochs::new(&genesis).unwrap().latest().committee.clone();
        let (peers, coding) = (committee.peers(), coding_config_for_participants(4));
        let commit = |it: Envelope| {
            block_on(CodedBlock::<_, Code, Sha256>::encode(it.digested(), coding, &Sequential)).commitment()
        };
        let first: Header = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
        for views in [&[3][..], &[3, 6], &[3, 5, 6, 9]] {
            let mut parent = (View::zero(), commit(Envelope::genesis(first.clone(), peers[0].clone())));
            let (mut header, mut blocks, mut parent_view) = (first.clone(), Vec::new(), View::zero());
            for &view in views {
                let (height, body) = (header.height + 1, Body::default());
                header = Header { height, parent: header.hash(), body_hash: body.hash(), ..header };
                let (block, leader) =
                    (Block { header: header.clone(), body }, peers[view as usize % 4].clone());
                let origin =
                    Origin { round: Round::new(Round::zero().epoch(), View::new(view)), leader, parent };
                parent_view = parent.0;
                parent = (View::new(view), commit(Envelope::new(origin, block.clone(), 0).unwrap()));
                blocks.push(block);
            }
            let mut sealed = committee.open(&header, &committee.seal(&keys, &header).unwrap()).unwrap();
            (sealed.proposal.round, sealed.proposal.parent) =
                (Round::new(Round::zero().epoch(), parent.0), parent_view);
            let rebuilt = |sealed: &Finalization| {
                let run = SealedRun { before: (first.clone(), None), blocks: blocks.clone() };
                block_on(as_proposed(&committee, run, sealed)).map(|it| it.commitment())
            };
            assert_eq!(rebuilt(&sealed), None);
            sealed.proposal.payload = parent.1;
            assert_eq!(rebuilt(&sealed), Some(parent.1));
        }
    }
}
