//! Founds a network whose operators each keep their own keys.
//!
//! Each operator publishes a [`Card`], and anybody puts the cards into a [`Charter`]. That person is not
//! trusted: each operator finds their own card in the charter, and all compare the chain id, which covers
//! every key. So if they all hold one id, every key is its owner's.

use crate::split_address;
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_signer::Keys;
use stepwise_trust::Committee;
use stepwise_types::{Genesis, Hash, Names, Params, PublicKey, Signature, Signing, Validator, encode};

/// Everything that is wrong with a card or a charter, one fault a line.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.join("\n"))]
pub struct CeremonyError(pub Vec<String>);

fn fault(reason: impl ToString) -> CeremonyError {
    CeremonyError(vec![reason.to_string()])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum CardFormat {
    #[serde(rename = "stepwise-card-v1")]
    V1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum CharterFormat {
    #[serde(rename = "stepwise-charter-v1")]
    V1,
}

/// What one operator says about themselves. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    #[borsh(skip)]
    format: CardFormat,
    /// The operator, as the roster names them.
    pub name: String,
    /// The `host:port` that the other validators dial.
    pub address: String,
    /// The key that approves motions.
    pub operator: PublicKey,
    /// The keys of their node.
    pub validator: Validator,
    /// By the operator's key and by the validator's identity, over the fields above.
    #[borsh(skip)]
    signatures: [Signature; 2],
}

impl Card {
    /// Signs a card.
    pub fn new(
        name: &str,
        address: &str,
        operator: &impl Signing<Error: std::fmt::Display>,
        keys: &Keys,
    ) -> Result<Self, CeremonyError> {
        let mut card = Self {
            format: CardFormat::V1,
            name: crate::names::plain_name(name),
            address: address.to_owned(),
            operator: operator.public(),
            validator: keys.validator(),
            signatures: Default::default(),
        };
        let by_operator =
            operator.try_sign(&card.signed_bytes()).map_err(|error| fault(format!("{error:#}")))?;
        card.signatures = [by_operator, keys.identity.sign(&card.signed_bytes())];
        card.check().map(|()| card)
    }

    /// Checks that the card is well formed, and unchanged since both its keys signed it.
    pub fn check(&self) -> Result<(), CeremonyError> {
        let Self { name, address, .. } = self;
        Names::check(name).map_err(fault)?;
        split_address(address).map_err(fault)?;
        let mut signers = [self.operator, self.validator.identity].into_iter().zip(&self.signatures);
        if !signers.all(|(key, signature)| key.signed(&self.signed_bytes(), signature)) {
            return Err(fault(format!("the card of {name} was changed after it was signed")));
        }
        Ok(())
    }

    fn signed_bytes(&self) -> Vec<u8> {
        [b"stepwise-card-v1".as_slice(), &encode(self)].concat()
    }
}

/// All that an operator needs to write their home, apart from their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    format: CharterFormat,
    ledger_root: Hash,
    code_hash: Hash,
    params: Params,
    members: Vec<PublicKey>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    member_keys: Vec<stepwise_types::MemberKeys>,
    #[serde(default, skip_serializing_if = "stepwise_types::Held::is_empty")]
    held_calls: stepwise_types::Held,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    payment_ids: Option<Hash>,
    /// One for each operator.
    pub cards: Vec<Card>,
}

impl Charter {
    /// Puts the cards in order, so that whoever assembles them gets the same chain id. `accounts` is the
    /// document of a genesis folder.
    pub fn new(accounts: &Genesis, params: Params, mut cards: Vec<Card>) -> Self {
        cards.sort_by_key(|card| card.name.to_lowercase());
        let Genesis { ledger_root, code_hash, members, member_keys, held_calls, payment_ids, .. } =
            accounts.clone();
        Self {
            format: CharterFormat::V1,
            ledger_root,
            code_hash,
            params: params.adopting(accounts),
            members,
            member_keys,
            held_calls,
            payment_ids,
            cards,
        }
    }

    /// Gives the genesis document, if there is exactly one sound card for each name of the roster.
    /// Names match in any letter case.
    pub fn check(&self, roster: &[String]) -> Result<Genesis, CeremonyError> {
        let unsound = self.cards.iter().filter_map(|card| card.check().err());
        let mut faults: Vec<String> = unsound.flat_map(|error| error.0).collect();
        if faults.is_empty() {
            faults = [self.repeats(), self.mismatches(roster)].concat();
        }
        if !faults.is_empty() {
            return Err(CeremonyError(faults));
        }
        let genesis = Genesis {
            ledger_root: self.ledger_root,
            code_hash: self.code_hash,
            members: self.members.clone(),
            operators: self.cards.iter().map(|card| card.operator).collect(),
            validators: self.cards.iter().map(|card| card.validator.clone()).collect(),
            params: self.params,
            member_keys: self.member_keys.clone(),
            held_calls: self.held_calls.clone(),
            payment_ids: self.payment_ids,
        };
        genesis.check_new().map_err(fault)?;
        Committee::new(&genesis).map_err(fault)?;
        Ok(genesis)
    }

    /// Each validator's address, by its identity.
    pub fn peers(&self) -> BTreeMap<PublicKey, String> {
        self.cards.iter().map(|card| (card.validator.identity, card.address.clone())).collect()
    }

    /// The name on each card, for its operator's key and its validator.
    pub fn names(&self) -> Names {
        let name = |card: &Card| [card.operator, card.validator.identity].map(|key| (key, card.name.clone()));
        Names(self.cards.iter().flat_map(name).collect())
    }

    fn repeats(&self) -> Vec<String> {
        let mut owners = BTreeMap::new();
        let repeats = self.cards.iter().filter_map(|card| {
            let claims = [
                ("name", card.name.to_lowercase()),
                ("address", card.address.to_lowercase()),
                ("key", card.operator.to_string()),
                ("key", card.validator.identity.to_string()),
            ];
            claims.into_iter().find_map(|(what, value)| {
                let earlier = owners.insert((what, value), &card.name)?;
                Some(match what {
                    "name" => format!("there are two cards of {}", card.name),
                    _ => format!("the cards of {earlier} and {} have the same {what}", card.name),
                })
            })
        });
        repeats.collect()
    }

    fn mismatches(&self, roster: &[String]) -> Vec<String> {
        let names: Vec<String> = self.cards.iter().map(|card| card.name.clone()).collect();
        let missing = absent(roster, &names).map(|name| format!("there is no card of {name:?}"));
        missing
            .chain(absent(&names, roster).map(|name| format!("{name} has a card, but is not on the roster")))
            .collect()
    }
}

fn absent<'a>(names: &'a [String], from: &[String]) -> impl Iterator<Item = &'a String> + use<'a> {
    let known: BTreeSet<String> = from.iter().map(|name| name.to_lowercase()).collect();
    names.iter().filter(move |name| !known.contains(&name.to_lowercase()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use stepwise_types::SecretKey;

    fn card(name: &str, host: u8, seed: u8) -> Card {
        let (operator, keys) = (SecretKey::from_seed([seed; 32]), Keys::from_seed([seed; 32]));
        Card::new(name, &format!("bank{host}.example:7701"), &operator, &keys).unwrap()
    }

    fn charter(count: u8, change: impl FnOnce(&mut Vec<Card>)) -> (Charter, Result<Genesis, String>) {
        let roster: Vec<String> = (0..count).map(|index| format!("BANK {index}")).collect();
        let mut cards = (0..count).map(|index| card(&format!("Bank {index}"), index, index)).collect();
        change(&mut cards);
        let params = Params {
            protocol: stepwise_types::Protocol::FIRST,
            ..Params::for_devnet(Duration::from_secs(6), 2)
        };
        let (ledger_root, code_hash) = (Hash([1; 32]), Hash([2; 32]));
        let accounts = Genesis {
            ledger_root,
            code_hash,
            members: vec![],
            operators: vec![],
            validators: vec![],
            params,
            member_keys: Vec::new(),
            held_calls: Default::default(),
            payment_ids: None,
        };
        let charter = Charter::new(&accounts, params, cards);
        let genesis = charter.check(&roster).map_err(|error| error.to_string());
        (charter, genesis)
    }

    #[test]
    fn sixty_cards_give_one_chain_in_any_order() {
        let genesis = charter(60, |_| ()).1.unwrap();
        assert_eq!((genesis.validators.len(), genesis.operators.len()), (60, 60));
        assert_eq!(charter(60, |cards| cards.reverse()).1.unwrap().chain_id(), genesis.chain_id());
        assert_ne!(
            charter(60, |cards| cards[7] = card("Bank 7", 7, 99)).1.unwrap().chain_id(),
            genesis.chain_id()
        );
    }

    #[test]
    fn every_fault_is_named() {
        let error = |change: fn(&mut Vec<Card>)| charter(5, change).1.unwrap_err();
        assert_eq!(error(|cards| drop(cards.remove(2))), "there is no card of \"BANK 2\"");
        assert_eq!(error(|cards| cards.push(cards[1].clone())), "there are two cards of Bank 1");
        assert_eq!(error(|cards| cards.push(card("Eve", 9, 9))), "Eve has a card, but is not on the roster");
        assert!(
            error(|cards| cards[1] = card("Bank 1", 0, 1))
                .ends_with("Bank 0 and Bank 1 have the same address")
        );
        assert!(
            error(|cards| cards[1] = card("Bank 1", 1, 0)).ends_with("Bank 0 and Bank 1 have the same key")
        );
        assert!(error(|cards| cards[3].address = "eve.example:1".into()).contains("Bank 3 was changed"));
        assert!(error(|cards| cards[3].validator.vote_key[5] ^= 1).contains("Bank 3 was changed"));
        assert!(
            error(|cards| cards[3].name = "\u{1b}[2J".into()).starts_with(r#""\u{1b}[2J" is not a name"#)
        );
    }

    #[test]
    fn the_charter_and_its_cards_keep_their_format() {
        let (charter, genesis) = charter(4, |_| ());
        let text = serde_json::to_string(&charter).unwrap();
        assert_eq!(serde_json::from_str::<Charter>(&text).unwrap(), charter);
        assert_eq!(
            [Hash::of(text.as_bytes()), genesis.unwrap().chain_id()].map(|hash| hash.to_string()),
            [
                "c0cde6b0e37e84317d7b7bccaa931619a79ede1ba2cd2b2e7f29a7dc1c8a55a0",
                "d98e94ef1029d5453a0597ae5bc336fe7948777bce572e8e6141c8ebc3cd158b"
            ]
        );
    }
}
