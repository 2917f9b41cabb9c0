//! `names.toml`: what this node calls validators and operators. It is only ever shown.

use crate::{Home, HomeError, at};
use std::{fs, io::ErrorKind};
use stepwise_state::{Disk, OsDisk};
use stepwise_types::Names;

const NAMES: &str = "names.toml";

impl Home {
    /// The names in this home. It need not have any.
    pub fn names(&self) -> Result<Names, HomeError> {
        let path = self.dir.join(NAMES);
        let names: Names = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Names::default()),
            text => toml::from_str(&text.map_err(at(&path))?).map_err(at(&path))?,
        };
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
