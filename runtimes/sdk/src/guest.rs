//! The module's side of the ABI, for `export_runtime!`. All of the SDK's unsafe code is here.

#![allow(unsafe_code)]

use crate::codec::append;
use crate::ledger::Storage;
use crate::{Context, Layout, PublicKey, Result, Runtime, Signer, Upgrade, dispatch};
use alloc::{string::String, vec::Vec};
use core::alloc::{self as memory, GlobalAlloc};
use core::cell::Cell;
use core::fmt::{self, Write};
use core::mem::ManuallyDrop;
use stepwise_abi::{self as abi, Item, Located, Manifest, Place, Reply};

pub use crate::fold::guest::*;

mod host {
    #[link(wasm_import_module = "stepwise")]
    unsafe extern "C" {
        pub fn get(
            id: *const u8,
            id_length: usize,
            key: *const u8,
            key_length: usize,
            buffer: *mut u8,
        ) -> u32;
        pub fn next(
            id: *const u8,
            id_length: usize,
            key: *const u8,
            key_length: usize,
            buffer: *mut u8,
        ) -> u32;
        pub fn put(
            id: *const u8,
            id_length: usize,
            key: *const u8,
            key_length: usize,
            body: *const u8,
            length: usize,
        );
        pub fn delete(id: *const u8, id_length: usize, key: *const u8, key_length: usize);
        pub fn block(buffer: *mut [[u8; 8]; 2]);
        pub fn register(request: *const u8, length: usize, buffer: *mut u8) -> u32;
        pub fn panic(text: *const u8, length: usize) -> !;
    }
}

pub type ManifestBytes = [u8; Manifest::BYTES];

pub const fn manifest<R: Runtime>() -> ManifestBytes {
    item_manifest::<R>(None, false, dispatch::needs_protocol_4::<R::Layout>())
}

pub const fn upgrade_manifest<U: Upgrade>() -> ManifestBytes {
    item_manifest::<U>(Some(U::Previous::VERSION), U::AUDITS_PREVIOUS, dispatch::is_located::<U>())
}

/// Runs an entry point and gives the packed reply.
///
/// # Safety
/// The input must be at the top of memory, and the module must be in its initial state.
#[inline(always)]
pub unsafe fn enter(address: *const u8, length: usize, run: impl FnOnce(&[u8]) -> Result<Vec<u8>>) -> u64 {
    HEAP.end.set(address as usize);
    // SAFETY: the host wrote these bytes, and the heap ends below them.
    let input = unsafe { core::slice::from_raw_parts(address, length) };
    let result = ManuallyDrop::new(run(input));
    let output = result.as_ref().map_or_else(|error| error.as_str().as_bytes(), Vec::as_slice);
    Reply { rejected: result.is_err(), address: output.as_ptr() as u32, length: output.len() as u32 }.pack()
}

pub fn describe<R: crate::describe::Described>(_: &[u8]) -> Result<Vec<u8>> {
    R::schema().map(String::into_bytes)
}

pub fn prepare<R: Runtime>(input: &[u8]) -> Result<Vec<u8>> {
    dispatch::prepare::<R>(text(input)?)
}

pub fn kinds<R: Runtime>(input: &[u8]) -> Result<Vec<u8>> {
    dispatch::kinds::<R>(text(input)?)
}

pub fn execute<R: Runtime>(mut input: &[u8]) -> Result<Vec<u8>> {
    let signer = match abi::Signer::read(&mut input).ok_or(MALFORMED)? {
        abi::Signer::Member(key) => Signer::Member(PublicKey(key)),
        abi::Signer::Operators => Signer::Operators,
        abi::Signer::Schedule => return crate::due::execute::<R>(&mut Host, text(input)?),
    };
    dispatch::execute::<R>(&mut Host, signer, text(input)?)
}

pub fn query<R: Runtime>(input: &[u8]) -> Result<Vec<u8>> {
    dispatch::query::<R>(&mut Host, text(input)?).map(String::into_bytes)
}

pub fn import<R: Runtime>(mut input: &[u8]) -> Result<Vec<u8>> {
    let header = abi::read_optional(&mut input).ok_or(MALFORMED)?;
    dispatch::import::<R>(header, text(input)?)
}

pub fn export<R: Runtime>(mut input: &[u8]) -> Result<Vec<u8>> {
    let account = text(abi::read_short(&mut input).ok_or(MALFORMED)?)?;
    let item = Item::read(&mut input).ok_or(MALFORMED)?;
    dispatch::export::<R>(account, item, input).map(String::into_bytes)
}

#[inline(always)]
pub fn convert<U: Upgrade>(mut input: &[u8]) -> Result<Vec<u8>> {
    if !dispatch::is_located::<U>() {
        let item = Item::read(&mut input).ok_or(MALFORMED)?;
        return dispatch::convert::<U>(item, input, &mut Context { id: "", gifts: Vec::new() });
    }
    let (id, Located { item, body, .. }) = located(input)?;
    let mut context = Context { id, gifts: Vec::new() };
    let mut output = dispatch::convert::<U>(item, body, &mut context)?;
    if !context.gifts.is_empty() {
        append(&mut output, &context.gifts);
    }
    append(&mut output, &(context.gifts.len() as u32).to_le_bytes());
    Ok(output)
}

#[inline(always)]
pub fn cells<R: Runtime>(input: &[u8]) -> Result<Vec<u8>> {
    let (id, record) = located(input)?;
    crate::registers::cells::<R::Layout>(id, record.item, record.body)
}

#[inline(always)]
fn located(input: &[u8]) -> Result<(&str, Located<'_>)> {
    let record = Located::read(input).ok_or(MALFORMED)?;
    // SAFETY: the host stores only ids that are UTF-8.
    Ok((unsafe { str::from_utf8_unchecked(record.id) }, record))
}

#[inline(always)]
pub fn revert<R: crate::Revert>(mut input: &[u8]) -> Result<Vec<u8>> {
    crate::revert::revert::<R>(Item::read(&mut input).ok_or(MALFORMED)?, input)
}

#[inline(always)]
pub fn holdings<R: Runtime>(mut input: &[u8]) -> Result<Vec<u8>> {
    dispatch::holdings::<R::Layout>(Item::read(&mut input).ok_or(MALFORMED)?, input)
}

#[inline(always)]
pub fn upgrade_holdings<U: Upgrade>(mut input: &[u8]) -> Result<Vec<u8>> {
    let item = Item::read(&mut input).ok_or(MALFORMED)?;
    if U::AUDITS_PREVIOUS && item.layout == U::Previous::VERSION {
        dispatch::holdings::<U::Previous>(item, input)
    } else {
        dispatch::holdings::<U::Layout>(item, input)
    }
}

/// This is no method of `Storage`, so that only a module which calls it imports it.
pub(crate) fn block() -> abi::Block {
    let mut bytes = [[0; 8]; 2];
    // SAFETY: the host writes exactly these 16 bytes.
    unsafe { host::block(&mut bytes) };
    abi::Block::decode(bytes)
}

/// Likewise.
#[inline]
pub(crate) fn register(request: &[u8]) -> Option<Vec<u8>> {
    let mut buffer = Vec::with_capacity(abi::ANSWER_BYTES);
    // SAFETY: the host writes at most `ANSWER_BYTES`, and says how many.
    unsafe {
        match host::register(request.as_ptr(), request.len(), buffer.as_mut_ptr()) {
            abi::ABSENT => return None,
            length => buffer.set_len(length as usize),
        }
    }
    buffer.shrink_to_fit();
    Some(buffer)
}

struct Host;

type Read = unsafe extern "C" fn(*const u8, usize, *const u8, usize, *mut u8) -> u32;

#[inline(always)]
fn read(function: Read, id: &str, key: &[u8]) -> Option<Vec<u8>> {
    let mut buffer = Vec::with_capacity(abi::READ_BUFFER_BYTES);
    // SAFETY: the host writes at most `READ_BUFFER_BYTES`, and says how many.
    unsafe {
        match function(id.as_ptr(), id.len(), key.as_ptr(), key.len(), buffer.as_mut_ptr()) {
            abi::ABSENT => return None,
            length => buffer.set_len(length as usize),
        }
    }
    buffer.shrink_to_fit();
    Some(buffer)
}

impl Storage for Host {
    fn get(&self, place: Place) -> Option<Vec<u8>> {
        read(host::get, place.account, place.entry.unwrap_or_default())
    }

    fn next(&self, account: &str, after: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let item = read(host::next, account, after)?;
        let mut body = item.as_slice();
        let key = abi::read_short(&mut body)?;
        Some((key.to_vec(), body.to_vec()))
    }

    fn next_key(&self, account: &str, after: &[u8]) -> Option<Vec<u8>> {
        let mut key = Vec::with_capacity(abi::MAX_KEY_BYTES); // First, so that the item is reclaimed.
        key.extend_from_slice(abi::read_short(&mut read(host::next, account, after)?.as_slice())?);
        Some(key)
    }

    fn put(&mut self, place: Place, body: Option<&[u8]>) {
        let (id, key) = (place.account, place.entry.unwrap_or_default());
        // SAFETY: the host only reads these slices.
        unsafe {
            match body {
                Some(body) => {
                    host::put(id.as_ptr(), id.len(), key.as_ptr(), key.len(), body.as_ptr(), body.len())
                }
                None => host::delete(id.as_ptr(), id.len(), key.as_ptr(), key.len()),
            }
        }
    }
}

/// Sends the message to the host. It does not allocate, since the heap may be what ran out.
#[panic_handler]
fn on_panic(info: &core::panic::PanicInfo) -> ! {
    struct Message {
        bytes: [u8; 256],
        length: usize,
    }
    impl Write for Message {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            for (slot, byte) in self.bytes.iter_mut().skip(self.length).zip(text.bytes()) {
                *slot = byte;
                self.length += 1;
            }
            Ok(())
        }
    }
    let mut message = Message { bytes: [0; 256], length: 0 };
    let _ = write!(message, "{}", info.message());
    if let Some(location) = info.location() {
        let _ = write!(message, " ({}:{})", location.file(), location.line());
    }
    // SAFETY: the host only reads the message.
    unsafe { host::panic(message.bytes.as_ptr(), message.length) }
}

/// A bump allocator between the module's data and its input. The host resets it with the rest of
/// memory, so only the newest block is ever reclaimed.
struct Heap {
    /// The first free address, or zero before the first allocation.
    next: Cell<usize>,
    end: Cell<usize>,
}

// SAFETY: a module has one thread.
unsafe impl Sync for Heap {}

#[global_allocator]
static HEAP: Heap = Heap { next: Cell::new(0), end: Cell::new(0) };

unsafe extern "C" {
    /// The linker puts this after the stack and the data.
    static __heap_base: u8;
}

impl Heap {
    /// Ends the heap's used part at `start + size`, if that fits. A size is below 2^31, so nothing wraps.
    #[inline(always)]
    fn claim(&self, start: usize, size: usize) -> *mut u8 {
        let end = start.wrapping_add(size);
        if end > self.end.get() {
            return core::ptr::null_mut();
        }
        self.next.set(end);
        start as *mut u8
    }

    #[inline(always)]
    fn is_newest(&self, block: *mut u8, size: usize) -> bool {
        (block as usize).wrapping_add(size) == self.next.get()
    }
}

// SAFETY: every live block lies between `__heap_base` and `next`, and new ones start at or after `next`.
unsafe impl GlobalAlloc for Heap {
    #[inline(always)]
    unsafe fn alloc(&self, layout: memory::Layout) -> *mut u8 {
        let mask = layout.align().wrapping_sub(1);
        let free = self.next.get().max(&raw const __heap_base as usize);
        self.claim(free.wrapping_add(mask) & !mask, layout.size())
    }

    #[inline(always)]
    unsafe fn dealloc(&self, block: *mut u8, layout: memory::Layout) {
        if self.is_newest(block, layout.size()) {
            self.next.set(block as usize);
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: memory::Layout, size: usize) -> *mut u8 {
        if self.is_newest(block, layout.size()) {
            return self.claim(block as usize, size);
        }
        // SAFETY: the caller promises a valid size, and a new block overlaps no live one.
        unsafe {
            let moved = self.alloc(memory::Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
            }
            moved
        }
    }
}

pub(crate) const MALFORMED: &str = "the host's input is malformed";

fn text(bytes: &[u8]) -> Result<&str> {
    Ok(str::from_utf8(bytes).map_err(|_| MALFORMED)?)
}

const fn item_manifest<R: Runtime>(
    converts_from: Option<u16>,
    audits_previous: bool,
    is_located: bool,
) -> ManifestBytes {
    Manifest {
        name: R::NAME,
        layout: R::Layout::VERSION,
        converts_from,
        audits_previous,
        folds: false,
        is_located,
    }
    .encode()
}
