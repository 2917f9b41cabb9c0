//! What a module shows of itself about changes of owner.

use stepwise_engine::{Fault, State};
use stepwise_inspect::{Shape, describe};
use stepwise_types::Hash;

/// Each line has a hash and a name.
const MARROW: [&str; 2] =
    [include_str!("released.txt"), include_str!("../../../../../runtimes/dist/SHA256SUMS")];

/// How much of what a module may have done to owners can have gone unlisted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    /// Only its call `correct` can change an owner.
    KeepsOwners,
    /// A header has one key, so a new owner changes more bytes than protocol 5 overlooks.
    StoresOneKey,
    Unknown,
}

impl Conduct {
    /// That of a module, unless the state lacks it. None is ever removed, so one that is absent never ran.
    pub fn of(state: &State, hash: &Hash) -> Result<Option<Self>, Fault> {
        let Some(code) = state.code(hash)? else { return Ok(None) };
        let stores_one_key =
            || describe(&code).ok().flatten().is_some_and(|it| keys_in(&it.schema.header) == 1);
        Ok(Some(if is_marrow(hash) {
            Self::KeepsOwners
        } else if stores_one_key() {
            Self::StoresOneKey
        } else {
            Self::Unknown
        }))
    }
}

fn is_marrow(hash: &Hash) -> bool {
    let hash = hash.to_string();
    MARROW
        .iter()
        .flat_map(|list| list.lines())
        .any(|line| line.starts_with(&hash) && !line.contains("faulty/"))
}

/// How many keys a record can have. A list of them counts as two.
fn keys_in(shape: &Shape) -> usize {
    match shape {
        Shape::List(Some(32), element) if matches!(**element, Shape::Unsigned(1)) => 1,
        Shape::List(_, element) => 2 * keys_in(element).min(1),
        Shape::Struct(fields) => fields.iter().map(|(_, field)| keys_in(field)).sum(),
        Shape::Enum(variants) => variants.iter().map(|(.., content)| keys_in(content)).sum(),
        Shape::Bool | Shape::Unsigned(_) | Shape::Signed(_) | Shape::Integer => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, path::Path};
    use stepwise_fixtures::ledger::code;

    #[test]
    fn every_sound_module_of_a_release_is_known_and_no_faulty_one() {
        let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../runtimes/released");
        let paths = |folder: &Path| fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
        let modules = paths(&released).flat_map(|path| paths(&path).chain([path]));
        let modules = Vec::from_iter(modules.filter(|path| path.extension().is_some_and(|it| it == "wasm")));
        assert!(modules.len() > 30);
        for path in modules {
            let is_sound = !path.parent().unwrap().ends_with("faulty");
            assert_eq!(is_marrow(&Hash::of(&fs::read(&path).unwrap())), is_sound, "{path:?}");
        }
        assert!(is_marrow(&Hash::of(&code("marrow-jobs"))));
        assert!(!is_marrow(&Hash::of(&code("faulty/marrow-v2-swap-owner"))));
    }

    #[test]
    fn a_header_that_can_choose_between_keys_has_more_than_one() {
        let key = || Shape::List(Some(32), Shape::Unsigned(1).into());
        let keys = |other| keys_in(&Shape::Struct(vec![("owner".into(), key()), ("other".into(), other)]));
        assert_eq!([Shape::Bool, key(), Shape::List(None, key().into())].map(keys), [1, 2, 3]);
    }
}
