//! Every export takes (input address, length) and returns address << 32 | length.
#![allow(static_mut_refs, dead_code)]
use borsh::{BorshDeserialize as De, BorshSerialize as Ser};

#[cfg(feature = "arena")]
mod heap {
    use std::alloc::{GlobalAlloc, Layout};
    extern "C" {
        static __heap_base: u8;
    }
    static mut TOP: usize = 0;
    struct Bump;
    unsafe impl GlobalAlloc for Bump {
        unsafe fn alloc(&self, l: Layout) -> *mut u8 {
            let at = (TOP + l.align() - 1) & !(l.align() - 1);
            if at + l.size() > 1 << 20 {
                return std::ptr::null_mut();
            }
            TOP = at + l.size();
            at as *mut u8
        }
        unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
    }
    #[global_allocator]
    static A: Bump = Bump;
    #[no_mangle]
    pub extern "C" fn in_ptr() -> *const u8 {
        &raw const __heap_base
    }
    pub unsafe fn begin(end: usize) {
        TOP = end
    }
    pub unsafe fn finish(v: Vec<u8>) -> u64 {
        super::pack(v.leak())
    }
}
#[cfg(not(feature = "arena"))]
mod heap {
    // Rust's default allocator, but given the fixed heap instead of asking memory.grow for one.
    use std::alloc::{GlobalAlloc, Layout};
    extern "C" {
        static __heap_base: u8;
    }
    struct Fixed;
    static mut GIVEN: bool = false;
    unsafe impl dlmalloc::Allocator for Fixed {
        fn alloc(&self, _: usize) -> (*mut u8, usize, u32) {
            let p = &raw const __heap_base as usize;
            if unsafe { std::mem::replace(&mut GIVEN, true) } {
                (std::ptr::null_mut(), 0, 0)
            } else {
                (p as _, (1 << 20) - p, 0)
            }
        }
        fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
            std::ptr::null_mut()
        }
        fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
            false
        }
        fn free(&self, _: *mut u8, _: usize) -> bool {
            false
        }
        fn can_release_part(&self, _: u32) -> bool {
            false
        }
        fn allocates_zeros(&self) -> bool {
            true
        }
        fn page_size(&self) -> usize {
            1 << 16
        }
    }
    static mut D: dlmalloc::Dlmalloc<Fixed> = dlmalloc::Dlmalloc::new_with_allocator(Fixed);
    unsafe impl GlobalAlloc for Fixed {
        unsafe fn alloc(&self, l: Layout) -> *mut u8 {
            D.malloc(l.size(), l.align())
        }
        unsafe fn dealloc(&self, p: *mut u8, l: Layout) {
            D.free(p, l.size(), l.align())
        }
        unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 {
            D.realloc(p, l.size(), l.align(), n)
        }
    }
    #[global_allocator]
    static A: Fixed = Fixed;
    static mut IN: [u8; 1 << 16] = [0; 1 << 16];
    static mut LAST: Vec<u8> = Vec::new(); // so that the no-reset baseline does not leak
    #[no_mangle]
    pub extern "C" fn in_ptr() -> *const u8 {
        &raw const IN as _
    }
    pub unsafe fn begin(_: usize) {}
    pub unsafe fn finish(v: Vec<u8>) -> u64 {
        LAST = v;
        super::pack(&LAST)
    }
}
fn pack(v: &[u8]) -> u64 {
    (v.as_ptr() as u64) << 32 | v.len() as u64
}
unsafe fn entry(p: *const u8, n: usize, f: impl FnOnce(&[u8]) -> Vec<u8>) -> u64 {
    heap::begin(p as usize + n);
    heap::finish(f(std::slice::from_raw_parts(p, n)))
}
fn enc(v: &impl Ser, cap: usize) -> Vec<u8> {
    let mut o = Vec::with_capacity(cap);
    v.serialize(&mut o).unwrap();
    o
}

#[derive(Ser, De)]
struct V1 {
    owner: [u8; 16],
    nonce: u64,
    balance: u64,
    holds: Vec<(u64, u64)>,
    memo: Vec<u8>,
}
#[derive(Ser, De)]
struct Hold {
    id: u64,
    currency: u32,
    amount: u128,
}
#[derive(Ser, De)]
struct V2 {
    owner: [u8; 16],
    nonce: u64,
    free: Vec<(u32, u128)>,
    holds: Vec<Hold>,
    memo: Vec<u8>,
}

#[cfg(not(feature = "new"))]
#[no_mangle]
pub unsafe extern "C" fn holdings(p: *const u8, n: usize) -> u64 {
    entry(p, n, |b| {
        let a = V1::try_from_slice(b).unwrap();
        enc(&vec![(840u32, a.balance as u128 + a.holds.iter().map(|h| h.1 as u128).sum::<u128>())], 24)
    })
}

#[cfg(feature = "new")]
mod new {
    use super::*;
    #[no_mangle]
    pub unsafe extern "C" fn holdings(p: *const u8, n: usize) -> u64 {
        entry(p, n, |b| {
            let a = V2::try_from_slice(b).unwrap();
            let mut t = a.free;
            for h in &a.holds {
                match t.iter_mut().find(|x| x.0 == h.currency) {
                    Some(x) => x.1 += h.amount,
                    None => t.push((h.currency, h.amount)),
                }
            }
            enc(&t, 24)
        })
    }
    #[no_mangle]
    pub unsafe extern "C" fn convert(p: *const u8, n: usize) -> u64 {
        entry(p, n, |b| {
            let a = V1::try_from_slice(b).unwrap();
            let holds =
                a.holds.iter().map(|h| Hold { id: h.0, currency: 840, amount: h.1 as u128 }).collect();
            enc(
                &V2 {
                    owner: a.owner,
                    nonce: a.nonce,
                    free: vec![(840, a.balance as u128)],
                    holds,
                    memo: a.memo,
                },
                2 * n,
            )
        })
    }
    #[link(wasm_import_module = "env")]
    extern "C" {
        fn get(k: *const u8, kn: usize, p: *mut u8, cap: usize) -> usize;
        fn put(k: *const u8, kn: usize, p: *const u8, n: usize);
    }
    unsafe fn load(k: &str) -> V2 {
        let mut b = Vec::with_capacity(256);
        let n = get(k.as_ptr(), k.len(), b.as_mut_ptr(), 256);
        b.set_len(n);
        V2::try_from_slice(&b).unwrap()
    }
    unsafe fn save(k: &str, v: &V2) {
        let b = enc(v, 256);
        put(k.as_ptr(), k.len(), b.as_ptr(), b.len())
    }
    #[derive(serde::Deserialize)]
    #[serde(rename_all = "snake_case", deny_unknown_fields)]
    enum Call {
        Transfer { from: String, to: String, currency: u32, amount: u128, memo: String },
    }
    #[derive(serde::Serialize)]
    struct Answer {
        nonce: u64,
    }
    unsafe fn transfer(from: &str, to: &str, currency: u32, amount: u128) -> u64 {
        let (mut f, mut t) = (load(from), load(to));
        f.free.iter_mut().find(|h| h.0 == currency).unwrap().1 -= amount;
        f.nonce += 1;
        t.free.iter_mut().find(|h| h.0 == currency).unwrap().1 += amount;
        save(from, &f);
        save(to, &t);
        f.nonce
    }
    #[no_mangle]
    pub unsafe extern "C" fn execute(p: *const u8, n: usize) -> u64 {
        entry(p, n, |b| {
            let Call::Transfer { from, to, currency, amount, memo } = serde_json_wasm::from_slice(b).unwrap();
            assert!(memo.len() < 100);
            serde_json_wasm::to_vec(&Answer { nonce: transfer(&from, &to, currency, amount) }).unwrap()
        })
    }
    #[no_mangle]
    pub unsafe extern "C" fn execute_borsh(p: *const u8, n: usize) -> u64 {
        entry(p, n, |b| {
            let (from, to, currency, amount, memo) =
                <(String, String, u32, u128, String)>::try_from_slice(b).unwrap();
            assert!(memo.len() < 100);
            enc(&transfer(&from, &to, currency, amount), 8)
        })
    }
}
