//! `names.toml`: what this node calls validators and operators. It is only ever shown.

use crate::{Home, HomeError, at, read_if_present};
use icu_normalizer::ComposingNormalizerBorrowed;
use stepwise_state::{Disk, OsDisk};
use stepwise_types::Names;

const NAMES: &str = "names.toml";

/// A name as it was typed or pasted, with its accents composed, and plain spaces, hyphens and apostrophes.
pub fn plain_name(name: &str) -> String {
    let composed = ComposingNormalizerBorrowed::new_nfc().normalize(name.trim());
    let plain = |character: char| match character {
        '\u{2018}' | '\u{2019}' => '\'',
        '\u{2010}'..='\u{2014}' => '-',
        _ if character.is_whitespace() && !character.is_control() => ' ',
        _ => character,
    };
    composed.chars().map(plain).collect()
}

impl Home {
    /// The names in this home. It need not have any.
    pub fn names(&self) -> Result<Names, HomeError> {
        let path = self.dir.join(NAMES);
        let text = read_if_present(&path)?.unwrap_or_default();
        let mut names: Names = toml::from_str(&text).map_err(at(&path))?;
        names.0.values_mut().for_each(|name| *name = plain_name(name));
        names.0.values().try_for_each(|name| Names::check(name)).map_err(at(&path))?;
        Ok(names)
    }

    /// Adds names, or changes them. A node reads them when it starts.
    pub fn add_names(&self, added: &Names) -> Result<(), HomeError> {
        let (path, mut names) = (self.dir.join(NAMES), self.names()?);
        names.0.extend(added.0.clone());
        let text = toml::to_string(&names).map_err(at(&path))?;
        OsDisk::new(&self.dir).replace(NAMES, text.as_bytes()).map_err(at(&path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pasted_name_is_the_typed_one_and_steers_no_terminal() {
        let name = plain_name("\u{a0}Cre\u{301}dit\u{a0}d\u{2019}Or\u{2013}Sud ");
        assert_eq!((&*name, Names::check(&name)), ("Crédit d'Or-Sud", Ok(())));
        for name in ["a\nb", "a\u{1b}[2J", "a\u{202e}b", "<b>"] {
            assert!(Names::check(&plain_name(name)).is_err());
        }
    }
}
