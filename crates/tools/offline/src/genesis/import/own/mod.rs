//! Founds a ledger on any module, from rows as that module exports them or from a sheet that a map describes.
//!
//! Only the module knows what a row means. So the totals are those that it reports for the stored records, and each
//! record is exported again and must give back what its row said.

mod amount;
mod map;
pub mod payments;
mod records;
mod sheet;
#[cfg(test)]
mod tests;
pub(crate) mod translator;

pub use map::Map;
pub(super) use sheet::Sheet;

use super::{
    ImportOptions, Parsed, Raw, SORT_BYTES, marks,
    owners::Owners,
    read_whole,
    row::{damage, members, shown, text_field},
    sorter::{ItemSorter, Sorted},
    until_error, warn,
};
use crate::{
    Error, Format, Frozen,
    export::{
        ends,
        members::{MEMBER, NOT_IMPORTED},
        notes::Note,
    },
    folder::Folder,
    genesis::{Carried, finish, is_full, kinds},
    ledger::{
        parallel::{Packed, in_order},
        reader::Logic,
    },
    meter::Meter,
    migrate::registers::Recount,
};
use indicatif::HumanCount;
use records::{Importer, Made};
use serde::Serialize;
use std::{collections::BTreeMap, fmt, fs::File, io::Read, path::Path};
use stepwise_chain::Snapshot;
use stepwise_engine::item::account_key;
use stepwise_state::Range;
use stepwise_types::{Hash, Held, Layout};

/// What a new genesis folder on a chosen module holds.
#[derive(Clone, Debug, Serialize)]
pub struct Imported {
    /// The accounts.
    pub accounts: u64,
    /// Their other records.
    pub entries: u64,
    /// The keys that own them.
    pub members: u64,
    /// The money in them by asset, in decimal digits of its smallest unit.
    pub totals: BTreeMap<String, String>,
    /// Whether neither totals nor an export's marks have shown that the file is whole.
    pub may_be_cut: bool,
    /// The calls that its chain starts by holding.
    pub held_calls: Held,
    /// What may be wrong with the file.
    pub warnings: Vec<String>,
    /// The accounts that nobody can spend from, if there are any.
    pub frozen: Option<Frozen>,
    /// The root of the accounts.
    pub ledger_root: Hash,
    /// The module.
    pub code_hash: Hash,
    /// The layout that it stores.
    pub layout: Layout,
}

/// Writes a genesis folder on `code` from JSON Lines or CSV.
pub fn import_for(
    (code, map): (&[u8], &Map),
    file: &Path,
    out: &Path,
    options: &ImportOptions,
) -> Result<Imported, Error> {
    let failed = || Error::io(format!("cannot read {}", file.display()));
    let source = File::open(file).map_err(failed())?;
    let size = source.metadata().map_err(failed())?.len();
    import_from((code, map), (source, size), out, options)
}

fn import_from(
    (code, map): (&[u8], &Map),
    (source, size): (impl Read + Send, u64),
    out: &Path,
    options: &ImportOptions,
) -> Result<Imported, Error> {
    let runtime = crate::compile(code)?;
    let description = stepwise_inspect::describe(code).map_err(Error::Refused)?;
    let folder = Folder::output(out)?;
    let (contents, mut rows) = read_whole((source, size), Some(map), &folder, options, SORT_BYTES)?;
    kinds::check(&runtime, &contents.held)?;
    let (meter, owners) = (Meter::new("building", contents.count, "rows"), Owners::default());
    let importer = || Importer::new(&runtime, description.as_ref(), &owners);

    let writer = Snapshot::create(folder.path())?;
    let (mut builder, mut entries) = (writer.store().builder(), ItemSorter::new(SORT_BYTES / 4)?);
    let (mut all, mut serial, mut is_inside) = (Made::default(), importer()?, false);
    let parts = std::iter::from_fn(|| next_part(&mut rows, &mut is_inside).transpose());
    let work = |part: Result<Part, Error>| match part? {
        part if part.is_whole() => Ok(Ok(part.run(&mut importer()?, &meter)?)),
        part => Ok(Err(part)),
    };
    in_order(until_error(parts), work, |worked| {
        let made = worked.or_else(|part: Part| part.run(&mut serial, &meter))?;
        made.headers.iter().try_for_each(|(key, value)| builder.push(Range::Headers, &key.0, value))?;
        for (key, line, value) in &made.entries {
            entries.push(key, &[&line.to_be_bytes()[..], value].concat())?;
        }
        all.count(&made);
        Ok(())
    })?;
    let mut previous = None;
    for entry in entries.finish()? {
        let [key, lined] = entry?;
        let (line, value) = lined.split_first_chunk().expect("the line comes first");
        let line = u64::from_be_bytes(*line);
        if let Some((_, first)) = previous.take().filter(|(earlier, _)| *earlier == key) {
            return Err(Error::line(line, format!("it is a duplicate of line {first}")));
        }
        builder.push(Range::Entries, &key, value)?;
        previous = Some((key, line));
    }
    let mut tree = builder.finish()?;
    let totals = all.totals(&runtime);
    options.expect_total.iter().try_for_each(|expected| expected.check(&totals))?;
    if !runtime.manifest().registers.is_empty() {
        let definers = vec![runtime.clone()];
        let logic = Logic { current: runtime.clone(), migration: None, definers, owner_readers: None };
        tree = Recount::of_pots(&tree, &logic)?.store(&tree, writer.store())?;
    }

    let (members, held_calls, mut warnings) = (owners.members(), contents.held, contents.warnings);
    warnings.extend((all.too_large > 0).then(|| {
        format!("accounts that are too large for a check of the module's invariants here: {}", all.too_large)
    }));
    let imported = Imported {
        accounts: tree.totals(Range::Headers).items,
        entries: tree.totals(Range::Entries).items,
        members: members.len() as u64,
        totals,
        may_be_cut: contents.ends.firsts == 0 && options.expect_total.is_none(),
        held_calls: held_calls.clone(),
        warnings: Vec::new(),
        frozen: owners.frozen(),
        ledger_root: tree.ledger_root(),
        code_hash: runtime.hash(),
        layout: runtime.manifest().layout,
    };
    finish(writer, tree, Carried::new(members, held_calls), code)?;
    folder.keep()?;
    Ok(Imported { warnings: warn(warnings, &owners), ..imported })
}

/// Consecutive rows. Each row of an account may change its header, so the parts of a large one run in turn.
struct Part {
    rows: Packed,
    starts_inside: bool,
    ends_inside: bool,
}

impl Part {
    fn is_whole(&self) -> bool {
        !self.starts_inside && !self.ends_inside
    }

    fn run(&self, importer: &mut Importer, meter: &Meter) -> Result<Made, Error> {
        self.rows.iter().try_for_each(|row| importer.add(Row::unpack(row)))?;
        if !self.ends_inside {
            importer.close()?;
        }
        meter.add(self.rows.len() as u64);
        Ok(importer.take())
    }
}

fn next_part(sorted: &mut Sorted, is_inside: &mut bool) -> Result<Option<Part>, Error> {
    let (mut rows, mut last, starts_inside) = (Packed::default(), None, std::mem::take(is_inside));
    while let Some(row) = sorted.peek() {
        let key = row.first_chunk::<{ size_of::<Hash>() }>().copied();
        if is_full(rows.bytes(), key != last) {
            *is_inside = key == last;
            break;
        }
        rows.push(&[row]);
        last = key;
        sorted.advance()?;
    }
    Ok(last.map(|_| Part { rows, starts_inside, ends_inside: *is_inside }))
}

/// A row as it is sorted: by account, with an owner's row before the others, and then by line.
struct Row<'a> {
    account: &'a str,
    line: u64,
    json: &'a str,
}

impl<'a> Row<'a> {
    fn pack(&self, has_owner: bool, out: &mut Packed) -> Result<(), String> {
        let length =
            u8::try_from(self.account.len()).map_err(|_| "the account id is longer than 255 bytes")?;
        let (key, line) = (account_key(self.account), self.line.to_be_bytes());
        out.push(&[
            &key.0,
            &[(!has_owner).into()],
            &line,
            &[length],
            self.account.as_bytes(),
            self.json.as_bytes(),
        ]);
        Ok(())
    }

    fn unpack(packed: &'a [u8]) -> Self {
        let (line, rest) = packed[size_of::<Hash>() + 1..].split_first_chunk().expect("it was packed whole");
        let text = str::from_utf8(&rest[1..]).expect("text was packed");
        let (account, json) = text.split_at(rest[0].into());
        Self { account, line: u64::from_be_bytes(*line), json }
    }
}

/// Checks each row by itself, as far as that can be done without the module.
pub(super) fn parse(raw: Raw, sheet: Option<&Sheet>, options: &ImportOptions) -> Parsed {
    let (mut parsed, mut start) = (Parsed::default(), 0);
    for (line, end, ended) in raw.rows {
        let text = &raw.text[std::mem::replace(&mut start, end)..end];
        let json = match sheet {
            Some(sheet) => sheet.row((line, text, ended), options, &mut parsed.marks),
            None => {
                Ok(Some(text.trim_start_matches('\u{feff}').trim().to_owned()).filter(|it| !it.is_empty()))
            }
        };
        let added = json.and_then(|json| {
            let Some(json) = json else { return Ok(()) };
            parsed
                .ends
                .add(sheet.map_or_else(|| ends::Found::in_row(text, Format::JsonLines), |it| it.marks(text)));
            match Note::read(&json) {
                Some(note) => parsed.take(note?),
                None => add(line, &json, options, &mut parsed),
            }
        });
        parsed.errors.extend(added.err().map(|cause| Error::line(line, cause)));
    }
    parsed.errors.extend(raw.error);
    parsed
}

fn add(line: u64, json: &str, options: &ImportOptions, parsed: &mut Parsed) -> Result<(), String> {
    let fields = members(json).map_err(|error| format!("it is not one whole JSON object ({error})"))?;
    let field = |name| fields.iter().find(|(it, _)| it == name).map(|(_, value)| value.get());
    let account = match text_field(&fields, "account").filter(|id| !id.is_empty()) {
        Some(account) => account,
        None if field(MEMBER).is_some() => return Err(NOT_IMPORTED.to_owned()),
        None => {
            return Err(
                "`account` is missing, empty or no string. Only accounts and their entries are imported, so \
                        make a setting by a call, or carry it over with `genesis from-snapshot`"
                    .to_owned(),
            );
        }
    };
    let has_owner = field("owner").is_some_and(|it| it != "null");
    let marked = marks::is_marked(&account).then_some("seems to hold another program's guard or escape");
    let doubt = damage(&account).or(marked).filter(|_| has_owner && !options.keep_ids);
    parsed.doubtful.extend(doubt.map(|it| (line, format!("the id {} {it}", shown(&account)))));
    Row { account: &account, line, json }.pack(has_owner, &mut parsed.rows)
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [accounts, entries, members] = [self.accounts, self.entries, self.members].map(HumanCount);
        writeln!(f, "{accounts} accounts, {entries} entries, {members} members")?;
        self.frozen.iter().try_for_each(|frozen| writeln!(f, "{frozen}"))?;
        if !self.held_calls.is_empty() {
            writeln!(f, "SUSPENDED    {}", self.held_calls)?;
        }
        self.totals.iter().try_for_each(|(asset, total)| writeln!(f, "total        {asset}={total}"))?;
        if self.may_be_cut {
            writeln!(
                f,
                "UNCHECKED    rows may be missing: compare the totals with the source's, or give --expect-total"
            )?;
        }
        write!(
            f,
            "ledger root  {}\ncode hash    {} (layout {})",
            self.ledger_root, self.code_hash, self.layout
        )
    }
}
