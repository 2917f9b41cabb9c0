//! Indexes, sums and pots: how a module declares them, says what a record adds to them, and reads them.

use crate::wire::{is_name, read_array, short_length};
use crate::{Holding, Item, MAX_NAME_BYTES, Place, read_short, write_short};
use alloc::vec::Vec;

/// The custom section that holds the [`Register`]s.
pub const REGISTERS_SECTION: &str = "stepwise-registers";

/// The registers that a layout may have.
pub const MAX_REGISTERS: usize = 8;

/// The cells that one record may have, and the gifts that one conversion may make.
pub const MAX_CELLS: usize = 8;

/// The guards that one call may set, and the times that it may take from a pot.
pub const MAX_GUARDS: usize = 256;

/// The most that the host's `register` writes to its buffer.
pub const ANSWER_BYTES: usize = 512;

/// The longest key of a register.
const MAX_KEY_BYTES: u8 = 64;

/// The same for a pot or an index of entries, whose stored keys hold more besides.
const MAX_SHORT_KEY_BYTES: u8 = 40;

const FIELDS: usize = 4;
const OF_ENTRIES: u8 = 1;
const STARTS_EMPTY: u8 = 2;
const DUE: u8 = 4;
const NEEDED: u8 = 8;

/// What a register keeps under each key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegisterKind {
    /// A list of records.
    Index = 1,
    /// The total of what records add.
    Sum = 2,
    /// Money that conversions have given, until a call takes it.
    Pot = 3,
}

/// An index, a sum or a pot, which the host maintains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Register {
    /// Its number, from 1 to 255.
    pub number: u8,
    /// What it keeps.
    pub kind: RegisterKind,
    /// The length of each of its keys.
    pub key_bytes: u8,
    flags: u8,
    name: [u8; MAX_NAME_BYTES],
}

impl Register {
    /// The size of one declaration.
    pub const BYTES: usize = FIELDS + MAX_NAME_BYTES;

    /// The size of the section.
    pub const SECTION_BYTES: usize = MAX_REGISTERS * Self::BYTES;

    /// An index, which lists records by keys of up to 64 bytes.
    pub const fn index(number: u8, name: &str, key_bytes: u8) -> Self {
        Self::new(RegisterKind::Index, number, name, key_bytes)
    }

    /// A sum, which adds up amounts by keys of up to 64 bytes.
    pub const fn sum(number: u8, name: &str, key_bytes: u8) -> Self {
        Self::new(RegisterKind::Sum, number, name, key_bytes)
    }

    /// A pot, which keeps money by keys of up to 40 bytes. Only the upgrade that adds it can fill it.
    pub const fn pot(number: u8, name: &str, key_bytes: u8) -> Self {
        Self::new(RegisterKind::Pot, number, name, key_bytes)
    }

    /// Lets entries feed it, as well as headers. Such an index has keys of up to 40 bytes, and a fold cannot keep it.
    pub const fn of_entries(self) -> Self {
        Self { flags: self.flags | OF_ENTRIES, ..self }
    }

    /// Promises that no converted record has a cell in it, so that it can be used from the upgrade's first block.
    pub const fn starts_empty(self) -> Self {
        Self { flags: self.flags | STARTS_EMPTY, ..self }
    }

    /// Makes an index a schedule. Its keys begin with a time in Unix milliseconds, as 8 big-endian bytes.
    pub const fn due(self) -> Self {
        Self { flags: self.flags | DUE, ..self }
    }

    const fn new(kind: RegisterKind, number: u8, text: &str, key_bytes: u8) -> Self {
        assert!(!text.is_empty() && text.len() <= MAX_NAME_BYTES, "a register's name has 1 to 32 bytes");
        let mut name = [0; MAX_NAME_BYTES];
        name.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
        Self { number, kind, key_bytes, flags: 0, name }
    }

    /// Its name, for people.
    pub fn name(&self) -> &str {
        str::from_utf8(&self.name).unwrap_or_default().trim_end_matches('\0')
    }

    /// Whether [entries feed it](Self::of_entries).
    pub const fn is_of_entries(&self) -> bool {
        self.flags & OF_ENTRIES != 0
    }

    /// Whether it [starts empty](Self::starts_empty).
    pub const fn is_empty_at_first(&self) -> bool {
        self.flags & STARTS_EMPTY != 0
    }

    /// Whether it is a [schedule](Self::due).
    pub const fn is_due(&self) -> bool {
        self.flags & DUE != 0
    }

    /// Whether the module that declares it can run only once it is complete.
    pub const fn is_needed(&self) -> bool {
        self.flags & NEEDED != 0
    }

    /// The register as its layout has it, whichever module runs.
    pub const fn in_layout(self) -> Self {
        Self { flags: self.flags & !NEEDED, ..self }
    }

    /// Whether it is a register of the previous layout, carried on.
    pub fn continues(&self, old: &Self) -> bool {
        Self { flags: self.flags & OF_ENTRIES, ..*self } == Self { flags: old.flags & OF_ENTRIES, ..*old }
    }

    /// The limit that it breaks, if any.
    const fn flaw(&self) -> Option<&'static str> {
        let (is_index, is_pot) =
            (matches!(self.kind, RegisterKind::Index), matches!(self.kind, RegisterKind::Pot));
        Some(if self.number == 0 {
            "a register's number is from 1 to 255"
        } else if self.key_bytes > MAX_KEY_BYTES {
            "a register's key has at most 64 bytes"
        } else if self.key_bytes > MAX_SHORT_KEY_BYTES && (is_pot || is_index && self.is_of_entries()) {
            "the key of a pot, or of an index of entries, has at most 40 bytes"
        } else if is_pot && self.flags & !NEEDED != 0 {
            "a pot takes no option"
        } else if self.is_due() && !(is_index && self.key_bytes >= 8) {
            "only an index whose keys have 8 bytes or more can be a schedule"
        } else {
            return None;
        })
    }

    /// Its number, kind, length of a key, flags and padded name.
    pub const fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let (fields, name) = bytes.split_at_mut(FIELDS);
        fields.copy_from_slice(&[self.number, self.kind as u8, self.key_bytes, self.flags]);
        name.copy_from_slice(&self.name);
        bytes
    }

    /// The section of a module with these `registers`, of which it `needs` some. The rest is zeros.
    pub const fn encode(registers: &[Self], needs: &[Self]) -> [u8; Self::SECTION_BYTES] {
        assert!(registers.len() <= MAX_REGISTERS, "a layout has at most 8 registers");
        let (mut bytes, mut index, mut needed) = ([0; Self::SECTION_BYTES], 0, 0);
        while index < registers.len() {
            let (mut register, mut need) = (registers[index], 0);
            if let Some(flaw) = register.flaw() {
                panic!("{}", flaw);
            }
            while need < needs.len() {
                if needs[need].number == register.number {
                    (register.flags, needed) = (register.flags | NEEDED, needed + 1);
                }
                need += 1;
            }
            let rest = bytes.split_at_mut(index * Self::BYTES).1;
            rest.split_at_mut(Self::BYTES).0.copy_from_slice(&register.to_bytes());
            index += 1;
        }
        assert!(needed == needs.len(), "`NEEDS` names a register that is not in the layout's `REGISTERS`");
        bytes
    }

    /// Reads declarations, or says which limit they break.
    pub fn decode(section: &[u8]) -> Result<Vec<Self>, &'static str> {
        const MALFORMED: &str = "the declarations of registers are malformed";
        let (declarations, []) = section.as_chunks::<{ Self::BYTES }>() else { return Err(MALFORMED) };
        let mut registers = Vec::<Self>::new();
        for &[number, kind, key_bytes, flags, name @ ..] in declarations.iter().filter(|it| **it != [0; _]) {
            let kinds = [RegisterKind::Index, RegisterKind::Sum, RegisterKind::Pot];
            let kind =
                kinds.into_iter().find(|it| *it as u8 == kind && flags < 2 * NEEDED).ok_or(MALFORMED)?;
            let register = Self { number, kind, key_bytes, flags, name };
            register.flaw().map_or(Ok(()), Err)?;
            if !is_name(register.name().as_bytes()) {
                return Err("a register's name has 1 to 32 printable ASCII characters, without spaces");
            } else if registers.iter().any(|it| it.number == number || it.name == name) {
                return Err("two registers have the same number or name");
            } else if registers.len() == MAX_REGISTERS {
                return Err("a layout has at most 8 registers");
            }
            registers.push(register);
        }
        Ok(registers)
    }
}

/// A record with its place: the input of `cells`, and of `convert` if the manifest [says so](crate::Manifest::is_located).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Located<'a> {
    /// What kind of record it is.
    pub item: Item<'a>,
    /// A header's account id. It is empty for an entry, which is stored without one.
    pub id: &'a [u8],
    /// The record.
    pub body: &'a [u8],
}

impl<'a> Located<'a> {
    /// The layout, a flag byte and the lengths of the sub-key and the id. Then those two, and the body.
    #[inline]
    pub fn parts(&self) -> ([u8; 5], [&'a [u8]; 3]) {
        let ([low, high], key) = (self.item.layout.to_le_bytes(), self.item.entry.unwrap_or_default());
        (
            [low, high, self.item.settings.into(), short_length(key), short_length(self.id)],
            [key, self.id, self.body],
        )
    }

    /// Reads the whole input.
    #[inline(always)]
    pub fn read(mut input: &'a [u8]) -> Option<Self> {
        let [low, high, settings, key, id] = read_array(&mut input)?;
        let (key, id) = (input.split_off(..usize::from(key))?, input.split_off(..usize::from(id))?);
        let (layout, entry) = (u16::from_le_bytes([low, high]), (!key.is_empty()).then_some(key));
        Some(Self { item: Item { layout, settings: settings != 0, entry }, id, body: input })
    }
}

/// What a record adds to one register. The output of `cells` is a sequence of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell<'a> {
    /// The register's number.
    pub register: u8,
    /// The key.
    pub key: &'a [u8],
    /// What it adds there.
    pub term: Term,
}

/// What a record adds under a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    /// Itself, to an index.
    Listed,
    /// An amount, to a sum.
    Plus(u128),
    /// The same, negated.
    Minus(u128),
}

impl<'a> Cell<'a> {
    /// Appends the number, 0, 1 or 2 for the term, the key as a short, and a sum's 16 bytes of amount.
    #[inline(always)]
    pub fn write_with(&self, out: &mut Vec<u8>, append: impl Fn(&mut Vec<u8>, &[u8])) {
        let (term, amount) = match self.term {
            Term::Listed => (0, None),
            Term::Plus(amount) => (1, Some(amount)),
            Term::Minus(amount) => (2, Some(amount)),
        };
        append(out, &[self.register, term, short_length(self.key)]);
        append(out, self.key);
        if let Some(amount) = amount {
            append(out, &amount.to_le_bytes());
        }
    }

    /// Reads a cell.
    #[inline]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let ([register, term], key) = (read_array(input)?, read_short(input)?);
        let term = match term {
            0 => Term::Listed,
            1 => Term::Plus(u128::from_le_bytes(read_array(input)?)),
            2 => Term::Minus(u128::from_le_bytes(read_array(input)?)),
            _ => return None,
        };
        Some(Self { register, key, term })
    }

    /// Whether a header, or an entry, may add this to `register`.
    #[inline]
    pub fn fits(&self, register: &Register, is_entry: bool) -> bool {
        let kind = if self.term == Term::Listed { RegisterKind::Index } else { RegisterKind::Sum };
        (register.number, register.kind, register.key_bytes.into()) == (self.register, kind, self.key.len())
            && (!is_entry || register.is_of_entries())
    }
}

/// Money that a conversion moves from its record to a pot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gift<'a> {
    /// The pot's number.
    pub pot: u8,
    /// The key.
    pub key: &'a [u8],
    /// The money.
    pub money: Holding<'a>,
}

impl<'a> Gift<'a> {
    /// Appends the number, the key as a short, and the money.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(self.pot);
        write_short(self.key, out);
        self.money.write(out);
    }

    /// Reads a gift.
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let [pot] = read_array(input)?;
        Some(Self { pot, key: read_short(input)?, money: Holding::read(input)? })
    }

    /// The body and the gifts in the output of a located `convert`, which ends with four bytes of the gifts' length.
    #[inline]
    pub fn split(output: &[u8]) -> Option<(&[u8], &[u8])> {
        let (both, length) = output.split_last_chunk()?;
        Some(both.split_at(both.len().checked_sub(u32::from_le_bytes(*length) as usize)?))
    }
}

/// A record in an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed<'a> {
    /// The key under which it is listed.
    pub key: &'a [u8],
    /// Where it is.
    pub place: Place<'a>,
}

impl<'a> Listed<'a> {
    /// Appends the key as a short, and the place.
    pub fn write(&self, out: &mut Vec<u8>) {
        write_short(self.key, out);
        self.place.write(out);
    }

    /// Reads a listed record.
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(Self { key: read_short(input)?, place: Place::read(input)? })
    }
}

/// The input of the host's `register`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request<'a> {
    /// The register's number.
    pub register: u8,
    /// A key or, in an index, the start of some keys.
    pub key: &'a [u8],
    /// What the module wants there.
    pub ask: Ask<'a>,
}

/// What a module wants of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask<'a> {
    /// A sum, or the number of records in an index, as 32 bytes of two's complement.
    Total,
    /// The first [`Listed`] record, or the first after this one.
    Next(Option<Listed<'a>>),
    /// The money of this asset and bucket in a pot, up to this amount, as 32 bytes.
    Look(Holding<'a>),
    /// The same, and the call takes it.
    Take(Holding<'a>),
    /// No answer. The call fails for this reason unless it leaves the total at the bound or above.
    AtLeast(i128, &'a [u8]),
    /// The same for the bound or below.
    AtMost(i128, &'a [u8]),
}

impl<'a> Request<'a> {
    /// The number, the key as a short, the position of the [`Ask`] in its list, and its fields.
    #[inline]
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(160);
        out.push(self.register);
        write_short(self.key, &mut out);
        match self.ask {
            Ask::Total => out.push(0),
            Ask::Next(after) => {
                out.push(1);
                after.inspect(|after| after.write(&mut out));
            }
            Ask::Look(money) | Ask::Take(money) => {
                out.push(if matches!(self.ask, Ask::Look(_)) { 2 } else { 3 });
                money.write(&mut out);
            }
            Ask::AtLeast(bound, reason) | Ask::AtMost(bound, reason) => {
                out.push(if matches!(self.ask, Ask::AtLeast(..)) { 4 } else { 5 });
                out.extend_from_slice(&bound.to_le_bytes());
                out.extend_from_slice(reason);
            }
        }
        out
    }

    /// Reads the whole input.
    #[inline]
    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let input = &mut bytes;
        let ([register], key, [ask]) = (read_array(input)?, read_short(input)?, read_array(input)?);
        let ask = match ask {
            0 => Ask::Total,
            1 if input.is_empty() => Ask::Next(None),
            1 => Ask::Next(Some(Listed::read(input)?)),
            2 => Ask::Look(Holding::read(input)?),
            3 => Ask::Take(Holding::read(input)?),
            4 => Ask::AtLeast(i128::from_le_bytes(read_array(input)?), core::mem::take(input)),
            5 => Ask::AtMost(i128::from_le_bytes(read_array(input)?), core::mem::take(input)),
            _ => return None,
        };
        input.is_empty().then_some(Self { register, key, ask })
    }

    /// Whether it names `register`, and suits that register's kind and keys.
    #[inline]
    pub fn fits(&self, register: &Register) -> bool {
        let (kind, key_bytes) = (register.kind, usize::from(register.key_bytes));
        register.number == self.register
            && (self.key.len() == key_bytes || kind == RegisterKind::Index && self.key.len() < key_bytes)
            && match self.ask {
                Ask::Next(after) => {
                    kind == RegisterKind::Index && after.is_none_or(|it| it.key.len() == key_bytes)
                }
                Ask::Look(_) | Ask::Take(_) => kind == RegisterKind::Pot,
                Ask::Total => kind != RegisterKind::Pot,
                Ask::AtLeast(..) | Ask::AtMost(..) => kind == RegisterKind::Sum,
            }
    }
}
