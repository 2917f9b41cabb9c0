//! Random modules that keep state between calls in every way that an accepted module can.

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const FUNCTIONS: usize = 4;

/// A module in text form. It has 256 KiB of memory, and its entry points read 8 bytes of input.
pub fn module(random: &mut ChaCha8Rng) -> String {
    let mut writer = Writer { random, function: 0 };
    let functions: String = (0..FUNCTIONS).map(|index| writer.function(index)).collect();
    let exports =
        super::EntryPoint::ALL.map(|entry| format!(r#"(export "{}" (func $main))"#, entry.name())).concat();
    let data = "initial data ".repeat(80);
    format!(
        r#"(module
        (import "stepwise" "get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
        (import "stepwise" "put" (func $put (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 4 4) (data (i32.const 700) "{data}")
        (global $narrow (mut i32) (i32.const 77)) (global $wide (mut i64) (i64.const -5))
        (table funcref (elem $f0 $f1 $f2 $f3)) {functions} {exports}
        (func $recurse (call $recurse))
        (func $main (param i32 i32) (result i64)
            (global.set $wide (i64.add (global.get $wide) (i64.load (i32.sub (i32.const 262144) (i32.const 8)))))
            (i64.or (i64.const 0x40_0000_0000)
                (i64.extend_i32_u (i32.and (call $f0 (i32.load (i32.const 262140))) (i32.const 0xfff))))))"#
    )
}

struct Writer<'a> {
    random: &'a mut ChaCha8Rng,
    function: usize,
}

impl Writer<'_> {
    fn function(&mut self, index: usize) -> String {
        self.function = index;
        let body = self.statements(2);
        format!(
            "(func $f{index} (param $value i32) (result i32) (local $p i32) (local $q i32) (local $turns i32)
                {body} (local.get $value))"
        )
    }

    fn statements(&mut self, depth: usize) -> String {
        (0..self.random.random_range(2..8)).map(|_| self.statement(depth)).collect()
    }

    fn statement(&mut self, depth: usize) -> String {
        let (value, address, pointer) = (self.value(), self.address(), self.pick(&["$p", "$q"]));
        let length = format!("(i32.and {} (i32.const {}))", self.value(), self.pick(&["0", "7", "1023"]));
        match self.random.random_range(0..if depth == 0 { 18 } else { 24 }) {
            0..7 => self.store(),
            7 | 8 => format!("(local.set {pointer} {address})"),
            9 => format!("(local.set $value {value})"),
            10 => format!("(global.set $narrow {value})"),
            11 => format!("(memory.fill {address} {value} {length})"),
            12 => format!("(memory.copy {address} {} {length})", self.address()),
            13 => format!(
                "(drop (call $get (i32.const 700) (i32.const 1) (i32.const 0) (i32.const 0) {address}))"
            ),
            14 => format!(
                "(call $put (i32.const 700) (i32.const 1) (i32.const 0) (i32.const 0) {address} {length})"
            ),
            15 if self.function + 1 < FUNCTIONS => {
                let next = self.function + 1;
                match self.random.random() {
                    true => format!("(local.set $value (call $f{next} {value}))"),
                    false => format!(
                        "(local.set $value (call_indirect (param i32) (result i32) {value} (i32.const {next})))"
                    ),
                }
            }
            15 | 16 => format!("(if (i32.eqz (i32.and {value} (i32.const 7))) (then {}))", self.ending()),
            17 => format!("(local.set {pointer} (local.get {}))", self.pick(&["$p", "$q"])),
            18 | 19 => format!(
                "(if {} (then {}) (else {}))",
                self.coin(),
                self.statements(depth - 1),
                self.statements(depth - 1)
            ),
            20 | 21 => format!("(block (br_if 0 {}) {})", self.coin(), self.statements(depth - 1)),
            _ => format!(
                "(loop {} (br_if 0 (i32.and (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (i32.const 3))))",
                self.statements(depth - 1)
            ),
        }
    }

    fn store(&mut self) -> String {
        let instruction = self.pick(&[
            "i32.store",
            "i32.store8",
            "i32.store16",
            "i64.store",
            "i64.store8",
            "i64.store16",
            "i64.store32",
        ]);
        let offset = self.pick(&["0", "1", "55", "55", "56", "111", "300"]);
        let pointer = self.pick(&["$p", "$q"]);
        let address = match self.random.random_range(0..6) {
            0 => self.address(),
            1 => format!("(local.tee {pointer} {})", self.address()),
            _ => format!("(local.get {pointer})"),
        };
        // Some values move the pointer after it has been read as the address.
        let value = if self.random.random_ratio(1, 6) {
            format!("(local.tee {pointer} {})", self.address())
        } else {
            self.value()
        };
        match instruction.starts_with("i64") {
            true => format!(
                "({instruction} offset={offset} {address} (i64.xor (global.get $wide) (i64.extend_i32_s {value})))"
            ),
            false => format!("({instruction} offset={offset} {address} {value})"),
        }
    }

    fn ending(&mut self) -> &'static str {
        self.pick(&[
            "unreachable",
            "(drop (i32.add (i32.const 1) (block (result i32) unreachable)))",
            "(return (local.get $value))",
            "(call $recurse)",
            "(loop (memory.fill (i32.const 9000) (local.get $value) (i32.const 60000)) (br 0))",
            "(drop (i32.div_u (i32.const 1) (i32.const 0)))",
            "(i32.store (i32.const -4) (i32.const 1))",
        ])
    }

    /// Usually in bounds, and often at the end of a card or of memory.
    fn address(&mut self) -> String {
        let value = self.value();
        match self.random.random_range(0..20) {
            0 => format!("(i32.sub (i32.const 262144) (i32.and {value} (i32.const 511)))"),
            1..8 => format!("(i32.or (i32.and {value} (i32.const 0x1ffff)) (i32.const 0xfe))"),
            8..12 => format!("(i32.add (i32.and {value} (i32.const 0xfff)) (i32.const 701))"),
            _ => format!("(i32.and {value} (i32.const 0x1ffff))"),
        }
    }

    /// Depends on the input, and on whatever an earlier call may have left behind.
    fn value(&mut self) -> String {
        let source = self.pick(&[
            "(global.get $narrow)",
            "(i32.wrap_i64 (global.get $wide))",
            "(i32.load (i32.and (local.get $value) (i32.const 0xfff)))",
            "(i32.load (i32.const 262100))",
        ]);
        let odd = self.random.random::<i32>() | 1;
        format!("(i32.rotl (i32.mul (i32.add (local.get $value) {source}) (i32.const {odd})) (i32.const 13))")
    }

    fn coin(&mut self) -> String {
        format!("(i32.and {} (i32.const 1))", self.value())
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(self.random).expect("there are choices")
    }
}
