//! How a governance message carries its signature of a branch, in a block and between validators.

use crate::{
    Hash, Signature,
    governance::{Approval, Message, Readiness},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

impl Message {
    /// The message as a block holds it whose votes are bound to `branch`, or to none. Such a block cannot hold a vote
    /// that was signed for another branch.
    pub fn bound_to(mut self, branch: Option<&Hash>) -> Option<Self> {
        match (&mut self, branch) {
            (Self::Approval(approval), None) => approval.branch_signature = None,
            (Self::Readiness(report), None) => report.branch_signature = None,
            _ => {}
        }
        self.is_bound_to(branch).then_some(self)
    }

    /// Whether [`Self::bound_to`] would leave it as it is.
    pub fn is_bound_to(&self, branch: Option<&Hash>) -> bool {
        match (self, branch) {
            (Self::Approval(approval), Some(branch)) => approval.is_signed_on(branch),
            (Self::Readiness(report), Some(branch)) => report.is_signed_on(branch),
            (Self::Keys(change), _) => change.branch.as_ref() == branch,
            _ => self.branch_signature().is_none(),
        }
    }

    fn branch_signature(&self) -> Option<Signature> {
        match self {
            Self::Approval(approval) => approval.branch_signature,
            Self::Readiness(report) => report.branch_signature,
            _ => None,
        }
    }
}

/// A vote that signs a branch has a tag of its own, so all other messages keep the bytes that they were released with.
impl BorshSerialize for Message {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match (self, self.branch_signature()) {
            (Self::Approval(approval), None) => (0u8, approval).serialize(writer),
            (Self::Upload(code), _) => (1u8, code).serialize(writer),
            (Self::Readiness(report), None) => (2u8, report).serialize(writer),
            (Self::Demand(account), _) => (3u8, account).serialize(writer),
            (Self::Correction(call), _) => (4u8, call).serialize(writer),
            (Self::Urge(account), _) => (5u8, account).serialize(writer),
            (Self::Approval(approval), Some(signature)) => (6u8, approval, signature).serialize(writer),
            (Self::Readiness(report), Some(signature)) => (7u8, report, signature).serialize(writer),
            (Self::Due(due), _) => (9u8, due).serialize(writer),
            (Self::Keys(change), _) => (8u8, change).serialize(writer),
            (Self::Raise(protocol), _) => (10u8, protocol).serialize(writer),
            (Self::Sweep(end), _) => (11u8, end).serialize(writer),
        }
    }
}

impl BorshDeserialize for Message {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        match read(reader)? {
            0u8 => read(reader).map(Self::Approval),
            1 => read(reader).map(Self::Upload),
            2 => read(reader).map(Self::Readiness),
            3 => read(reader).map(Self::Demand),
            4 => read(reader).map(Self::Correction),
            5 => read(reader).map(Self::Urge),
            6 => {
                read(reader).map(|(vote, it)| Self::Approval(Approval { branch_signature: Some(it), ..vote }))
            }
            7 => read(reader)
                .map(|(vote, it)| Self::Readiness(Readiness { branch_signature: Some(it), ..vote })),
            8 => read(reader).map(Self::Keys),
            9 => read(reader).map(Self::Due),
            10 => read(reader).map(Self::Raise),
            11 => read(reader).map(Self::Sweep),
            tag => Err(io::Error::new(io::ErrorKind::InvalidData, format!("no message has the tag {tag}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        SecretKey, encode,
        governance::{Action, Motion},
    };

    #[test]
    fn a_vote_fits_only_the_branch_that_it_signs_and_appends_that_signature_to_its_bytes() {
        let (key, [branch, other]) = (SecretKey::from_seed([1; 32]), [1, 2].map(|it| Hash([it; 32])));
        let motion = Motion { chain_id: other, sequence: 0, expires: 9, action: Action::Pause };
        let report = Readiness::sign(&other, &key, 0, None).on_branch(Some(branch), &key);
        let approval = motion.approve_on(Some(branch), &key);
        for (tag, vote) in [(6, Message::Approval(approval)), (7, Message::Readiness(report))] {
            let plain = vote.clone().bound_to(None).unwrap();
            let fits = |it: &Message| [None, Some(&branch), Some(&other)].map(|to| it.is_bound_to(to));
            assert_eq!([fits(&plain), fits(&vote)], [[true, false, false], [false, true, false]]);
            let bytes = [&[tag], &encode(&plain)[1..], &encode(&vote.branch_signature().unwrap())].concat();
            assert_eq!((encode(&vote), borsh::from_slice(&bytes).ok()), (bytes, Some(vote)));
        }
    }
}
