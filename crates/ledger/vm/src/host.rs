//! The functions that a module may import. Each checks its arguments and pays before it acts.

use crate::instrument::cards::PURSE;
use crate::ledger::Interrupt;
use crate::lent::LentSession;
use crate::limits::{MAX_BODY_BYTES, MAX_KEY_BYTES};
use crate::machine::Memories;
use crate::{Failure, PlaceRef, gas};
use std::ops::Range;
use stepwise_abi::{self as abi, ABSENT, HOST_MODULE};
use stepwise_types::reason::Reason;
use wasmtime::{Caller, Engine, Global, Linker, Val};

/// A host function's name, and how many `i32` values it takes and gives.
pub(crate) struct Import {
    pub name: &'static str,
    pub parameters: usize,
    pub results: usize,
}

pub(crate) const IMPORTS: [Import; 7] = [
    Import { name: "get", parameters: 5, results: 1 },
    Import { name: "next", parameters: 5, results: 1 },
    Import { name: "put", parameters: 6, results: 0 },
    Import { name: "delete", parameters: 4, results: 0 },
    Import { name: "block", parameters: 1, results: 0 },
    Import { name: "register", parameters: 3, results: 1 },
    Import { name: "panic", parameters: 2, results: 0 },
];

pub(crate) fn linker(engine: &Engine) -> wasmtime::Result<Linker<Host>> {
    type Guest<'a> = Caller<'a, Host>;
    let mut linker = Linker::new(engine);
    linker.func_wrap(HOST_MODULE, "get", |guest: Guest, id, id_length, key, key_length, buffer| {
        serve(guest, |request, lent| request.get(lent, (id, id_length), (key, key_length), buffer))
    })?;
    linker.func_wrap(HOST_MODULE, "next", |guest: Guest, id, id_length, key, key_length, buffer| {
        serve(guest, |request, lent| request.next(lent, (id, id_length), (key, key_length), buffer))
    })?;
    linker.func_wrap(HOST_MODULE, "put", |guest: Guest, id, id_length, key, key_length, body, length| {
        serve(guest, |request, lent| {
            request.put(lent, (id, id_length), (key, key_length), Some((body, length)))
        })
    })?;
    linker.func_wrap(HOST_MODULE, "delete", |guest: Guest, id, id_length, key, key_length| {
        serve(guest, |request, lent| request.put(lent, (id, id_length), (key, key_length), None))
    })?;
    linker.func_wrap(HOST_MODULE, "block", |guest: Guest, buffer| {
        serve(guest, |request, lent| request.block(lent, buffer))
    })?;
    linker.func_wrap(HOST_MODULE, "register", |guest: Guest, address, length, buffer| {
        serve(guest, |request, lent| request.register(lent, (address, length), buffer))
    })?;
    linker.func_wrap(HOST_MODULE, "panic", |guest: Guest, text, length| {
        serve(guest, |request, _| request.panic((text, length)))
    })?;
    Ok(linker)
}

/// What an instance's host functions share.
#[derive(Default)]
pub(crate) struct Host {
    /// The instance's memories and gas counter, set as soon as it exists.
    pub exports: Option<(Memories, Global)>,
    /// The parts of memory that the next reset restores, besides the cards that the module lists.
    pub written: Vec<Range<usize>>,
    pub session: LentSession,
}

/// An address and a length in the module's memory.
type Span = (u32, u32);

/// The bytes that a module points to.
#[inline]
pub(crate) fn slice(memory: &[u8], (address, length): Span) -> Result<&[u8], Failure> {
    let start = address as usize;
    memory.get(start..start + length as usize).ok_or_else(outside_memory)
}

pub(crate) fn outside_memory() -> Failure {
    Failure::trapped(Reason::OutsideMemory)
}

/// One call of a host function.
struct Request<'a> {
    memory: &'a mut [u8],
    written: &'a mut Vec<Range<usize>>,
    gas_left: Gas,
}

struct Gas(i64);

fn serve<T>(
    mut guest: Caller<Host>,
    act: impl FnOnce(&mut Request, &mut LentSession) -> Result<T, Interrupt>,
) -> wasmtime::Result<T> {
    let Host { exports, written, session } = guest.data_mut();
    let (memories, counter) = exports.as_mut().expect("no code runs before the exports are set");
    let ([memory, cards, _], counter) = (memories.bytes(), *counter);
    let purse = cards[PURSE..].as_chunks_mut().0;
    let had = i64::from_le_bytes(purse[0]);
    let mut request = Request { memory, written, gas_left: Gas(had) };
    let (result, Gas(left)) = (act(&mut request, session), request.gas_left);
    match result {
        Ok(_) => purse[1] = (had - left).to_le_bytes(),
        // The module's code does not go on to close the purse.
        Err(_) => counter.set(&mut guest, Val::I64(left))?,
    }
    result.map_err(wasmtime::Error::new)
}

impl Request<'_> {
    fn get(
        &mut self,
        lent: &mut LentSession,
        account: Span,
        key: Span,
        buffer: u32,
    ) -> Result<u32, Interrupt> {
        let place = place(self.memory, account, key)?;
        self.gas_left.pay(gas::READ + gas::READ_BYTE * u64::from(account.1 + key.1))?;
        lent.get(place)?.map_or(Ok(ABSENT), |body| self.deliver(buffer, &[], &body))
    }

    fn next(
        &mut self,
        lent: &mut LentSession,
        account: Span,
        after: Span,
        buffer: u32,
    ) -> Result<u32, Interrupt> {
        let place = place(self.memory, account, after)?;
        self.gas_left.pay(gas::READ + gas::READ_BYTE * u64::from(account.1 + after.1))?;
        let Some((key, body)) =
            lent.with(|session| session.next_entry(place.account, place.entry.unwrap_or_default()))?
        else {
            return Ok(ABSENT);
        };
        let mut head = Vec::new();
        abi::write_short(&key, &mut head);
        self.deliver(buffer, &head, &body)
    }

    fn put(
        &mut self,
        lent: &mut LentSession,
        account: Span,
        key: Span,
        body: Option<Span>,
    ) -> Result<(), Interrupt> {
        let place = place(self.memory, account, key)?;
        let length = body.map_or(0, |(_, length)| length);
        at_most(length, MAX_BODY_BYTES, Reason::LongBody)?;
        let header_check = if place.entry.is_some() { gas::READ } else { 0 };
        self.gas_left
            .pay(header_check + gas::WRITE + gas::WRITE_BYTE * u64::from(account.1 + key.1 + length))?;
        let body = body.map(|body| slice(self.memory, body)).transpose()?;
        lent.with(|session| session.put(place, body))
    }

    fn block(&mut self, lent: &mut LentSession, buffer: u32) -> Result<(), Interrupt> {
        self.gas_left.pay(gas::BLOCK)?;
        let block = lent.with(|session| Ok(session.block()))?;
        self.deliver(buffer, &[], block.encode().as_flattened()).map(drop)
    }

    fn register(&mut self, lent: &mut LentSession, request: Span, buffer: u32) -> Result<u32, Interrupt> {
        self.gas_left.pay(gas::READ + gas::WRITE_BYTE * u64::from(request.1))?;
        let request = slice(self.memory, request)?;
        lent.with(|session| session.register(request))?
            .map_or(Ok(ABSENT), |answer| self.deliver(buffer, &[], &answer))
    }

    fn panic(&mut self, text: Span) -> Result<(), Interrupt> {
        Err(Failure::Trapped(crate::outcome::message(slice(self.memory, text)?)).into())
    }

    /// Copies what was read to the module's buffer, and gives its length.
    fn deliver(&mut self, buffer: u32, head: &[u8], body: &[u8]) -> Result<u32, Interrupt> {
        let length = head.len() + body.len();
        self.gas_left.pay(gas::READ_BYTE * length as u64)?;
        let range = buffer as usize..buffer as usize + length;
        let target = self.memory.get_mut(range.clone()).ok_or_else(outside_memory)?;
        target[..head.len()].copy_from_slice(head);
        target[head.len()..].copy_from_slice(body);
        self.written.push(range);
        Ok(length as u32)
    }
}

impl Gas {
    fn pay(&mut self, gas: u64) -> Result<(), Failure> {
        self.0 -= gas as i64;
        if self.0 < 0 { Err(Failure::OutOfGas) } else { Ok(()) }
    }
}

#[inline]
fn place(memory: &[u8], account: Span, key: Span) -> Result<PlaceRef<'_>, Failure> {
    at_most(account.1, abi::MAX_ACCOUNT_BYTES, Reason::LongAccount)?;
    at_most(key.1, MAX_KEY_BYTES, Reason::LongKey)?;
    let account =
        str::from_utf8(slice(memory, account)?).map_err(|_| Failure::trapped(Reason::AccountNotText))?;
    Ok(PlaceRef { account, entry: (key.1 > 0).then(|| slice(memory, key)).transpose()? })
}

#[inline]
pub(crate) fn at_most(length: u32, limit: usize, reason: Reason) -> Result<(), Failure> {
    if length as usize <= limit { Ok(()) } else { Err(Failure::Trapped(reason.with(&[&limit]))) }
}
