//! How the envelopes of one long list of payments show that they belong together.
//!
//! The first has the member's own payment id, and envelope `n` has `ID#n`. Each nonce begins with the list's [`Mark`].

use crate::{Hash, Nonce};

/// The number of a list's envelopes in two bytes, three that tell this from another client's nonce, and three of the
/// list's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(pub [u8; 8]);

/// Begins the nonce of a payment id's only envelope. It needs no mark, so the rest can be random.
pub const ONLY_ENVELOPE: [u8; 4] = [0, 1, 0x1d, 0x5e];

impl Mark {
    /// That of a list whose envelopes have these digests, unless there are none or too many.
    pub fn of(digests: &[Hash]) -> Option<Self> {
        let Hash([x, y, z, ..]) = Hash::of_parts(&Vec::from_iter(digests.iter().map(|it| &it.0[..])));
        let [a, b, c, d, e] = counted(digests.len().try_into().ok()?, digests.first()?);
        Some(Self([a, b, c, d, e, x, y, z]))
    }

    /// The mark of the list that an envelope with this nonce and digest begins, if later envelopes follow it.
    pub fn begun_by(nonce: Nonce, digest: &Hash) -> Option<Self> {
        let mark = Self::leading(nonce);
        (mark.envelopes() > 1 && mark.0.starts_with(&counted(mark.envelopes(), digest))).then_some(mark)
    }

    /// The bytes of a nonce in which a mark would stand.
    pub fn leading(nonce: Nonce) -> Self {
        Self(nonce.0.as_chunks().0[0])
    }

    /// How many envelopes the list has.
    pub fn envelopes(self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }
}

fn counted(envelopes: u16, first: &Hash) -> [u8; 5] {
    let [high, low] = envelopes.to_be_bytes();
    let Hash([a, b, c, ..]) = Hash::of_parts(&[&[high, low], &first.0]);
    [high, low, a, b, c]
}

/// The payment id of the envelope at this place in a list.
pub fn id_at(list_id: &str, place: u16) -> String {
    if place == 0 { list_id.to_owned() } else { format!("{list_id}#{place}") }
}

/// The list's id and the place, if a later envelope of a list could have this payment id.
pub fn later_place(payment_id: &str) -> Option<(&str, u16)> {
    let (list_id, number) = payment_id.rsplit_once('#')?;
    let place = number.parse().ok()?;
    (!list_id.is_empty() && id_at(list_id, place) == payment_id).then_some((list_id, place))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_id_that_a_list_could_give_has_a_place() {
        assert_eq!(later_place("May#1#12"), Some(("May#1", 12)));
        for id in ["May", "May#", "May#0", "May#01", "May#+1", "May#65536", "#1"] {
            assert_eq!(later_place(id), None, "{id}");
        }
    }
}
