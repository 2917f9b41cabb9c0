//! What a module is, how it differs from the one that it replaces, and whether it may.

use crate::Chain;
use anyhow::Context;
use serde::Serialize;
use std::{
    fmt,
    path::{Path, PathBuf},
};
use stepwise_engine::{State, registers::misfit};
use stepwise_inspect::{Problem, Review, accepts, describe, review};
use stepwise_types::{
    Hash, Layout,
    api::Status,
    governance::{Ceiling, Mode},
};
use stepwise_vm::{Manifest, abi::RegisterKind};

/// A check of a module does not hold.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

/// A module that every node accepts.
#[derive(Serialize)]
pub struct Report {
    pub(crate) file: PathBuf,
    pub(crate) name: String,
    /// The hash that operators authorize.
    pub code_hash: Hash,
    bytes: usize,
    layout: Layout,
    converts_from: Option<Layout>,
    folds: bool,
    /// Whether it can be proposed as provisional.
    reverts: bool,
    /// Why it cannot after the module that it replaces, although it has an inverse.
    #[serde(skip)]
    one_way: Option<String>,
    /// Whether the host fails its calls if they change a total, from protocol 2 on.
    totals_checked: bool,
    /// The rate at which its calls may turn one asset into another.
    rate: Option<String>,
    has_schema: bool,
    /// What enacting it would do to the given chain.
    effect: Option<String>,
    replaces: Option<Replaced>,
    #[serde(flatten)]
    review: Option<Review>,
    /// The kinds of problem in spite of which it passes.
    #[serde(skip)]
    pub accepted: Vec<String>,
    /// What the module says about itself.
    #[serde(skip)]
    pub manifest: Manifest,
    #[serde(skip)]
    pub(crate) code: Vec<u8>,
}

#[derive(Serialize)]
struct Replaced {
    name: String,
    code_hash: Hash,
    has_schema: bool,
}

impl Report {
    /// Reads a module, and runs nothing.
    pub fn of(code: Vec<u8>, file: &Path) -> Result<Self, Refused> {
        let manifest = crate::check(&code).map_err(Refused)?;
        Ok(Self {
            file: file.to_owned(),
            name: manifest.name.clone(),
            code_hash: Hash::of(&code),
            bytes: code.len(),
            layout: manifest.layout,
            converts_from: manifest.converts_from,
            folds: manifest.folds,
            reverts: manifest.reverts,
            one_way: None,
            totals_checked: manifest.buckets.is_some(),
            rate: manifest.rate.map(|rate| rate.to_string()),
            has_schema: describe(&code).map_err(Refused)?.is_some(),
            effect: None,
            replaces: None,
            review: None,
            accepted: Vec::new(),
            manifest,
            code,
        })
    }

    /// Runs its examples, and compares it with the module that it replaces.
    pub fn review(&mut self, old: Option<&[u8]>) -> Result<(), Refused> {
        if let Some(old) = old {
            let Self { name, code_hash, has_schema, layout, manifest, .. } =
                Self::of(old.to_vec(), Path::new(""))?;
            let misfit = misfit((layout, &manifest.registers), &self.manifest, Mode::Provisional);
            self.reverts = self.manifest.reverts && misfit.is_none();
            self.one_way = misfit.filter(|_| self.manifest.reverts);
            self.replaces = Some(Replaced { name, code_hash, has_schema });
        }
        self.review = Some(review(old, &self.code).map_err(Refused)?);
        old.map_or(Ok(()), |old| self.review_way_back(old))
    }

    /// Checks that it can follow a module whose migration has finished, and reviews it.
    pub fn follow_module(&mut self, old: &[u8]) -> Result<(), Refused> {
        let layout = crate::check(old).map_err(Refused)?.layout;
        self.follow(Chain { layout, is_migrating: false, is_provisional: false, repaired: None }, old)
    }

    /// The same for a node's chain, which runs `old`.
    pub fn follow_node(&mut self, status: &Status, old: &[u8]) -> Result<(), Refused> {
        self.follow(Chain::of(status), old)
    }

    /// The same for a state, on whose records it also runs the validators' trial.
    pub fn follow_state(&mut self, state: &State) -> anyhow::Result<()> {
        let overruled = stepwise_offline::overruled(state, &self.code)?.unwrap_or_default();
        let (system, is_migrating) = (state.system(), state.header().migration.phase.is_open());
        let old = state.code(&system.code_hash)?.context("the snapshot lacks the code that it runs")?;
        self.follow(
            Chain {
                layout: system.layout,
                is_migrating,
                is_provisional: system.provisional().is_some(),
                repaired: Some(overruled.repaired),
            },
            &old,
        )?;
        let pending = state.rehearsal(&self.code, Ceiling::default(), *state.params())?.map_err(Refused)?;
        if let Some(obstacle) = pending.trial()? {
            anyhow::bail!(Refused(format!("validators would not report ready: {obstacle}")));
        }
        if let Some((effect, warning)) = self.effect.as_mut().zip(overruled.warning()) {
            *effect += &format!("\nWARNING: {warning}");
        }
        overruled.problem().map_or(Ok(()), |problem| Err(Refused(problem).into()))
    }

    /// Fails if the review found a problem that is not accepted.
    pub fn verdict(&self) -> Result<(), Refused> {
        let problems =
            self.review.iter().flat_map(Review::problems).filter(|it| !accepts(&self.accepted, &it.kind));
        refuse("the module does not match its upgrade.toml", problems)
    }

    /// Fails if one of the module's own examples does.
    pub fn examples_hold(&self) -> Result<(), Refused> {
        refuse("the module fails its own examples", self.review.iter().flat_map(|review| &review.failed))
    }

    /// Finds out whether a return to `old` could change a field unseen. It compiles both modules again.
    fn review_way_back(&mut self, old: &[u8]) -> Result<(), Refused> {
        if self.reverts && self.converts_from == Some(crate::check(old).map_err(Refused)?.layout) {
            let unchecked = stepwise_offline::unchecked_return(old, &self.code);
            self.one_way = unchecked.map_err(|why| Refused(why.to_string()))?;
            self.reverts = self.one_way.is_none();
        }
        Ok(())
    }

    /// Fails if its inverse does not fit the module that it replaces, or could not be checked.
    pub fn way_back_holds(&self) -> Result<(), Refused> {
        self.one_way.as_ref().map_or(Ok(()), |why| Err(Refused(format!("it cannot be provisional: {why}"))))
    }

    fn follow(&mut self, chain: Chain, old: &[u8]) -> Result<(), Refused> {
        let mut effect = chain.effect(&self.manifest).map_err(Refused)?;
        effect.extend(chain.loss_of_way_back(&self.manifest).map(|warning| format!("\n{warning}")));
        self.effect = Some(effect);
        self.review(Some(old))
    }

    fn write_way_back(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let has_pot = self.manifest.registers.iter().any(|it| it.kind == RegisterKind::Pot);
        match &self.one_way {
            Some(why) => write!(f, ", with no way back: {}", one_line(why)),
            None if !self.reverts => f.write_str(", with no way back"),
            None if has_pot && self.replaces.is_none() => f.write_str(", with no way back if it adds a pot"),
            None => f.write_str(", with a way back"),
        }
    }

    fn write_review(&self, review: &Review, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\ntested  by its {} examples", review.examples)?;
        match &self.replaces {
            None => write!(f, "\nchanges NOT COMPARED: give --against the module that it replaces")?,
            Some(old) if !old.has_schema => {
                write!(f, "\nchanges NOT COMPARED, since {} has no schema", old.name)?
            }
            Some(old) if review.differences.is_empty() => {
                write!(f, "\nchanges none in the schema of {}", old.name)?
            }
            Some(old) => write!(f, "\nchanges from {}", old.name)?,
        }
        review.differences.iter().try_for_each(|line| write!(f, "\n  {}", one_line(line)))?;
        review.problems().try_for_each(|it| {
            let label = if accepts(&self.accepted, &it.kind) { "accepted" } else { "PROBLEM" };
            write!(f, "\n{label} {}\n  {}", one_line(&it.kind), one_line(&it.reason))
        })
    }
}

fn refuse<'a>(what: &str, problems: impl Iterator<Item = &'a Problem>) -> Result<(), Refused> {
    let kinds = Vec::from_iter(problems.map(|problem| &problem.kind));
    if kinds.is_empty() { Ok(()) } else { Err(Refused(format!("{what}: {kinds:?}"))) }
}

/// A module's own text must not be able to redraw what an operator reads before signing.
fn one_line(text: &str) -> String {
    text.replace(char::is_control, " ")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "module  {}, {} bytes, in {}", self.name, self.bytes, self.file.display())?;
        writeln!(f, "hash    {}", self.code_hash)?;
        write!(f, "layout  {}", self.layout)?;
        if let Some(old) = self.converts_from {
            write!(
                f,
                ", converted from {old} one {} at a time",
                if self.folds { "account" } else { "record" }
            )?;
            self.write_way_back(f)?;
        }
        f.write_str(match self.totals_checked {
            true => "\nmoney   from protocol 2 on, a call fails if it changes a total without declaring that",
            false => "\nmoney   NOT CHECKED: a call can create money. Build it with this release's SDK",
        })?;
        self.rate.iter().try_for_each(|rate| write!(f, "\nrate    calls may convert at {rate}"))?;
        self.effect.iter().try_for_each(|effect| write!(f, "\neffect  {effect}"))?;
        if !self.has_schema {
            return f.write_str("\nschema  NONE: its stored fields, calls and queries cannot be compared with another module's");
        }
        self.review.iter().try_for_each(|review| self.write_review(review, f))
    }
}
