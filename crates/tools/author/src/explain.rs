//! Says why a chain would refuse a module, and what its author can do. `stepwise_vm::check` decides.

use addr2line::{Context, gimli};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_types::{Layout, api::Status, limits::MAX_CODE_BYTES};
use stepwise_vm::Manifest;
use wasmparser::{Parser, Payload};

const FLOATS: &str = "A runtime may not use `f32` or `f64`, which can differ between machines. Count in whole \
    units, as in `amount * 15 / 1000`. A dependency may bring floats too: use `stepwise_sdk::json`, not \
    `serde_json`";

const UNSEEN_REPAIR: &str = "a migration is open, and the module's conversion will NOT be used where an enacted \
    one succeeds, even wrongly. Only the records can show whether it repairs anything: save a snapshot, and \
    check with --snapshot";

const CONFIRMS: &str = "WARNING: enacting this module CONFIRMS THE PROVISIONAL UPGRADE, as any new layout or repair \
    without an inverse does. The operators then cannot return from that upgrade";

/// What to do about a refusal that has these words.
const ADVICE: [(&str, &str); 7] = [
    ("floating", FLOATS),
    (
        "the host has no function",
        "A runtime has only the ledger and its block's time: no randomness, files or JavaScript. Remove the `extern` block \
         or the dependency that wants this, and build with `stepwise runtime build`",
    ),
    ("in one function", "Split the largest function, and mark its parts `#[inline(never)]`"),
    (
        "no manifest",
        "Add `stepwise_sdk::export_runtime!` to the crate, and enable any feature that guards it",
    ),
    ("lower layout", "Raise `VERSION` in the new `Layout` above that of `Previous`"),
    ("ABI version", "It may need a newer `stepwise` than this one"),
    ("memory", "`stepwise runtime build` sets the memory up as a chain needs it"),
];

/// The manifest of a module that every node accepts, or the reason and the remedy.
pub fn check(code: &[u8]) -> Result<Manifest, String> {
    if !code.starts_with(b"\0asm") {
        return Err("this is not a WebAssembly module. `stepwise runtime build` makes one".to_owned());
    }
    if code.len() > MAX_CODE_BYTES {
        return Err(format!(
            "the module is larger than the limit of {MAX_CODE_BYTES} bytes. Build it with `stepwise runtime \
             build`, which strips it, and drop large tables and dependencies"
        ));
    }
    stepwise_vm::check(code).map_err(|refusal| {
        let reason = refusal.to_string();
        match ADVICE.iter().find(|(words, _)| reason.contains(words)) {
            Some((_, FLOATS)) => {
                format!("the module uses floating point. {FLOATS}. `stepwise runtime build` names the source lines")
            }
            Some((_, advice)) => format!("{reason}. {advice}"),
            None => reason,
        }
    })
}

/// Names the lines that use floats, in a module that was built with line tables.
pub(crate) fn float_lines(code: &[u8]) -> Option<String> {
    let (mut sections, mut addresses, mut code_start) = (BTreeMap::new(), Vec::new(), 0);
    for payload in Parser::new(0).parse_all(code) {
        match payload.ok()? {
            Payload::CustomSection(section) => drop(sections.insert(section.name(), section.data())),
            Payload::CodeSectionStart { range, .. } => code_start = range.start,
            Payload::CodeSectionEntry(body) => {
                for (operator, offset) in body.get_operators_reader().ok()?.into_iter_with_offsets().flatten()
                {
                    let name = format!("{operator:?}");
                    if name.contains("F32") || name.contains("F64") {
                        addresses.push((offset - code_start) as u64);
                    }
                }
            }
            _ => {}
        }
    }
    let dwarf = gimli::Dwarf::load(|section| {
        let data = sections.get(section.name()).copied().unwrap_or_default();
        gimli::Result::Ok(gimli::EndianSlice::new(data, gimli::LittleEndian))
    });
    let context = Context::from_dwarf(dwarf.ok()?).ok()?;
    let mut lines = BTreeSet::new();
    for address in addresses {
        let mut frames = context.find_frames(address).skip_all_loads().ok()?;
        let locations = std::iter::from_fn(|| frames.next().ok()?).filter_map(|frame| frame.location);
        let named = locations.filter_map(|at| Some((at.file?.trim_start_matches("./"), at.line?)));
        // Of the functions inlined here, the innermost one that is the author's.
        let ranked =
            named.map(|(file, line)| ((file.starts_with('/'), file.starts_with("deps/")), file, line));
        lines.extend(ranked.min_by_key(|(rank, ..)| *rank));
    }
    let shown: Vec<_> = lines.iter().take(5).map(|(_, file, line)| format!("{file}:{line}")).collect();
    (!shown.is_empty()).then(|| format!("the module uses floating point at {}. {FLOATS}", shown.join(", ")))
}

/// What decides whether a module can follow a chain's code.
pub struct Chain {
    /// The layout of the running code.
    pub layout: Layout,
    /// Whether a migration to it is open.
    pub is_migrating: bool,
    /// Whether the operators can still return from that layout.
    pub is_provisional: bool,
    /// The records that the module converts and no enacted one does, if the chain's records were read.
    pub repaired: Option<u64>,
}

impl Chain {
    /// The chain of a node.
    pub fn of(status: &Status) -> Self {
        let (is_migrating, is_provisional) =
            (status.migration.progress.phase.is_open(), status.provisional.is_some());
        Self { layout: status.layout, is_migrating, is_provisional, repaired: None }
    }

    /// A warning, if enacting the module would confirm the provisional upgrade.
    pub fn loss_of_way_back(&self, manifest: &Manifest) -> Option<&'static str> {
        let repairs_one_way = self.is_migrating && manifest.converts_from.is_some() && !manifest.reverts;
        (self.is_provisional && (manifest.layout > self.layout || repairs_one_way)).then_some(CONFIRMS)
    }

    /// What enacting the module would do, or why the chain would not take it.
    pub fn effect(&self, manifest: &Manifest) -> Result<String, String> {
        let (now, new) = (self.layout, manifest.layout);
        if new == now {
            return Ok(match manifest.converts_from {
                Some(_) if self.is_migrating => match self.repaired {
                    Some(0) => "changes only the rules. Its conversion would convert nothing".to_owned(),
                    Some(count) => {
                        format!("changes the rules, and repairs the {count} that no enacted module converts")
                    }
                    None => return Err(UNSEEN_REPAIR.to_owned()),
                },
                Some(_) => format!(
                    "changes only the rules. ITS CONVERSION WILL NOT RUN, since the chain has layout {now} \
                     already: if its records differ from the chain's, it needs layout {}",
                    now.saturating_add(1)
                ),
                None => "changes only the rules, and starts no migration".to_owned(),
            });
        }
        let reason = match manifest.converts_from {
            _ if new < now => {
                format!("its own is {new}, and a layout cannot go back. Start from the running code")
            }
            None => format!(
                "its own is {new}, with no conversion. Implement `Upgrade` or `Fold`, and add `converts` or \
                 `folds` to `export_runtime!`"
            ),
            Some(old) if old != now => format!(
                "it converts from layout {old}. Make `Previous` the running layout, as `stepwise runtime new \
                 --from` does, or first bring the chain to layout {old}"
            ),
            Some(_) if self.is_migrating => {
                "the migration to that is still open. A layout can change only after it has finished"
                    .to_owned()
            }
            Some(_) => return Ok(format!("migrates the chain from layout {now} to {new}")),
        };
        Err(format!("the module cannot follow this chain's layout {now}: {reason}"))
    }
}
