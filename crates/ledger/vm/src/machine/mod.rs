//! One wasmtime instance, which is put back in its initial state before every call.

#[cfg(test)]
mod impure;
mod run;
#[cfg(test)]
mod tests;

pub(crate) use run::Outputs;

use crate::entry_point::EntryPoint;
use crate::host::{self, Host};
use crate::instrument::{self, cards};
use crate::ledger::{Interrupt, Session};
use crate::limits::MAX_INPUT_BYTES;
use crate::{Failure, Fault, Metered, Stop, gas, lent};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;
use stepwise_abi::Reply;
use stepwise_types::reason::Reason;
use wasmtime::{Global, InstancePre, Store, Trap, TypedFunc};

/// Takes the input's address and length and the gas. Gives the reply and the gas left.
type Wrapper = TypedFunc<(u32, u32, i64), (u64, i64)>;

/// The module's memory, the card memory and the tray. Asking wasmtime for them was a twentieth of a sweep.
pub(crate) struct Memories([NonNull<[u8]>; 3]);

// SAFETY: they belong to the store that holds this, which is `Send`, and move with it.
#[allow(unsafe_code)]
unsafe impl Send for Memories {}

impl Memories {
    #[inline]
    #[allow(unsafe_code)]
    pub fn bytes(&mut self) -> [&mut [u8]; 3] {
        // SAFETY: the memories are separate and live as long as the store. Their maximum is their size, so they never
        // move. This is part of the store's data, so nothing else can use them while it is borrowed.
        self.0.map(|mut memory| unsafe { memory.as_mut() })
    }
}

pub(crate) struct Machine {
    store: Store<Host>,
    gas: Global,
    stack: Global,
    entry_points: [Option<Wrapper>; EntryPoint::ALL.len()],
    /// Each takes the end of the tray's inputs, and the gas for each call.
    runs: [Option<TypedFunc<(u32, i64), ()>>; instrument::RUNS.len()],
    /// Whether the tray has its copy of the image.
    has_tray: bool,
    /// Whether its module is a [swift](instrument::swift) one.
    pub is_swift: bool,
    /// The memory of a fresh instance.
    image: Arc<[u8]>,
}

/// What a reset works on.
struct Parts<'a> {
    memory: &'a mut [u8],
    cards: &'a mut [u8],
    tray: &'a mut [u8],
    written: &'a mut Vec<Range<usize>>,
    image: &'a [u8],
}

impl Machine {
    /// Instantiates a module. Without an `image`, it takes one from its own memory.
    pub fn new(module: &InstancePre<Host>, image: Option<Arc<[u8]>>, is_swift: bool) -> Result<Self, Fault> {
        let mut store = Store::new(module.module().engine(), Host::default());
        let instance = module.instantiate(&mut store).map_err(Fault::of)?;
        let [memory, cards, tray] = [instrument::MEMORY, instrument::CARDS, instrument::TRAY]
            .map(|name| instance.get_memory(&mut store, name).expect("the rewriter exports all three"));
        let [gas, stack] = [instrument::GAS, instrument::STACK]
            .map(|name| instance.get_global(&mut store, name).expect("the rewriter exports both counters"));
        let entry_points =
            EntryPoint::ALL.map(|entry| instance.get_typed_func(&mut store, entry.name()).ok());
        let runs = instrument::RUNS.map(|(_, name)| instance.get_typed_func(&mut store, name).ok());
        let image = image.unwrap_or_else(|| memory.data(&store).into());
        let memories = Memories([memory, cards, tray].map(|memory| memory.data_mut(&mut store).into()));
        store.data_mut().exports = Some((memories, gas));
        Ok(Self { store, gas, stack, entry_points, runs, has_tray: false, is_swift, image })
    }

    pub fn image(&self) -> Arc<[u8]> {
        self.image.clone()
    }

    /// Calls an entry point on `head` followed by `tail`, as a fresh instance would.
    #[inline]
    pub fn call(
        &mut self,
        entry: EntryPoint,
        [head, tail]: [&[u8]; 2],
        session: Option<&mut Session>,
    ) -> Result<Metered<&[u8]>, Stop> {
        let length = head.len() + tail.len();
        if length > MAX_INPUT_BYTES {
            let reason = Reason::LongInput.with(&[&MAX_INPUT_BYTES]);
            return Ok(Metered { gas: gas::ENTRY, result: Err(Failure::Rejected(reason)) });
        }
        let address = self.reset_and_load(head, tail);
        let Some(wrapper) = &self.entry_points[entry as usize] else {
            return Err(Fault(format!("the module has no `{}`", entry.name())).into());
        };
        let limit = entry.gas_limit();
        let budget = limit - gas::ENTRY - length as u64 / gas::COPIED_BYTES_PER_UNIT;
        let arguments = (address as u32, length as u32, budget as i64);
        match lent::lend(&mut self.store, session, |store| wrapper.call(store, arguments)) {
            Ok((reply, left)) => {
                Ok(Metered { gas: limit - left as u64, result: self.output(Reply::unpack(reply)) })
            }
            Err(error) => self.explain(error, limit),
        }
    }

    #[inline]
    fn parts(&mut self) -> Parts<'_> {
        let Host { exports, written, .. } = self.store.data_mut();
        let [memory, cards, tray] = exports.as_mut().expect("they were set with the instance").0.bytes();
        Parts { memory, cards, tray, written, image: &self.image }
    }

    /// Undoes what the last call wrote, and puts the next input at the top of memory.
    #[inline]
    fn reset_and_load(&mut self, head: &[u8], tail: &[u8]) -> usize {
        let (is_swift, Parts { memory, cards, written, image, .. }) = (self.is_swift, self.parts());
        let mut restore = |range: Range<usize>| memory[range.clone()].copy_from_slice(&image[range]);
        match is_swift {
            true => cards::drain_rare(cards, image.len(), &mut restore),
            false => cards::drain(cards, image.len(), &mut restore),
        }
        written.drain(..).for_each(restore);
        let address = memory.len() - head.len() - tail.len();
        memory[address..][..head.len()].copy_from_slice(head);
        memory[address + head.len()..].copy_from_slice(tail);
        written.push(address..memory.len());
        address
    }

    #[inline]
    fn output(&mut self, reply: Reply) -> Result<&[u8], Failure> {
        let output = host::slice(self.parts().memory, (reply.address, reply.length))?;
        if reply.rejected { Err(Failure::Rejected(crate::outcome::message(output))) } else { Ok(output) }
    }

    /// Tells the module's failures from the node's. The texts are ours, since wasmtime's may change.
    #[cold]
    fn explain<T>(&mut self, error: wasmtime::Error, limit: u64) -> Result<Metered<T>, Stop> {
        let gas_left = self.gas.get(&mut self.store).unwrap_i64();
        let stack_left = self.stack.get(&mut self.store).unwrap_i64();
        let failure = match (error.downcast_ref::<Interrupt>(), error.downcast_ref::<Trap>()) {
            (Some(Interrupt::Aborted), _) => return Err(Stop::Aborted),
            (Some(Interrupt::Failed(failure)), _) => failure.clone(),
            (_, Some(_)) if gas_left < 0 => Failure::OutOfGas,
            (_, Some(Trap::UnreachableCodeReached)) if stack_left < 0 => Failure::trapped(Reason::DeepStack),
            (_, Some(Trap::UnreachableCodeReached)) => Failure::trapped(Reason::Unreachable),
            (_, Some(Trap::MemoryOutOfBounds)) => host::outside_memory(),
            (_, Some(Trap::IntegerDivisionByZero | Trap::IntegerOverflow)) => {
                Failure::trapped(Reason::Division)
            }
            (_, Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature)) => {
                Failure::trapped(Reason::IndirectCall)
            }
            _ => return Err(Fault::of(error).into()),
        };
        let gas_left = (gas_left - gas::TRAP as i64).max(0) as u64;
        Ok(Metered { gas: limit - gas_left, result: Err(failure) })
    }
}
