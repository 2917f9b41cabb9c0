#![allow(static_mut_refs, dead_code)]
const SHIFT: u32 = if cfg!(feature = "tiny") { 5 } else { 0 };
#[cfg(feature = "bump")]
mod heap {
    use std::alloc::{GlobalAlloc, Layout};
    #[repr(align(16))]
    struct Arena([u8; 1 << (16 - super::SHIFT)]);
    static mut ARENA: Arena = Arena([0; 1 << (16 - super::SHIFT)]);
    static mut TOP: usize = 0;
    struct Bump;
    unsafe impl GlobalAlloc for Bump {
        unsafe fn alloc(&self, l: Layout) -> *mut u8 {
            let at = (TOP + l.align() - 1) & !(l.align() - 1);
            if at + l.size() > ARENA.0.len() {
                return std::ptr::null_mut();
            }
            TOP = at + l.size();
            ARENA.0.as_mut_ptr().add(at)
        }
        unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
    }
    #[global_allocator]
    static A: Bump = Bump;
    pub fn reset() {
        unsafe { TOP = 0 }
    }
}
#[cfg(not(feature = "bump"))]
mod heap {
    pub fn reset() {}
}

static mut IN: [u8; 1 << (17 - SHIFT)] = [0; 1 << (17 - SHIFT)];
static mut OUT: [u8; 1 << (18 - SHIFT)] = [0; 1 << (18 - SHIFT)];
#[no_mangle]
pub unsafe extern "C" fn in_ptr() -> *const u8 {
    IN.as_ptr()
}
#[no_mangle]
pub unsafe extern "C" fn out_ptr() -> *const u8 {
    OUT.as_ptr()
}
#[no_mangle]
pub unsafe extern "C" fn migrate_page(n: usize) -> usize {
    logic::migrate_page(&IN[..n], &mut OUT, heap::reset)
}

#[cfg(not(feature = "selftest"))]
mod hosted {
    #[link(wasm_import_module = "env")]
    extern "C" {
        fn get(k: u64, p: *mut u8) -> usize;
        fn put(k: u64, p: *const u8, n: usize);
    }
    struct Host;
    impl logic::Kv for Host {
        fn get(&mut self, k: u64, b: &mut [u8]) -> usize {
            unsafe { get(k, b.as_mut_ptr()) }
        }
        fn put(&mut self, k: u64, v: &[u8]) {
            unsafe { put(k, v.as_ptr(), v.len()) }
        }
    }
    #[no_mangle]
    pub extern "C" fn migrate_one(k: u64) {
        logic::migrate_one(&mut Host, k);
        super::heap::reset()
    }
    #[no_mangle]
    pub extern "C" fn transfer(a: u64, b: u64, x: u64) {
        logic::transfer(&mut Host, a, b, x);
        super::heap::reset()
    }
}
#[cfg(feature = "selftest")]
#[no_mangle]
pub extern "C" fn run(n: u32) -> u64 {
    let (mut sum, mut out) = (0u64, [0; 160]);
    for i in 0..n {
        let w = logic::migrate(&logic::sample(i as u64), &mut out);
        sum = sum.wrapping_mul(31).wrapping_add(w as u64 + out[35] as u64);
    }
    sum
}
#[cfg(feature = "mid")]
#[no_mangle]
pub unsafe extern "C" fn ballast(n: usize) -> usize {
    let mut r =
        serde_json::from_slice::<serde_json::Value>(&IN[..n]).map_or(0, |v| format!("{v:#?}{v}").len());
    #[cfg(feature = "big")]
    {
        r += regex::Regex::new(std::str::from_utf8(&IN[..n]).unwrap()).unwrap().is_match("x") as usize;
    }
    r += 1;
    r
}
