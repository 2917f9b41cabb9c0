//! The worst known gap between a frame as we count it and as it is compiled.

/// A function `$f` that calls itself on top of 650 operands. Each is a merge of locals, which a frame's count leaves out.
pub fn function() -> String {
    let each = |instruction: &str| (2..52).map(|n| format!("({instruction} {n})")).collect::<String>();
    let (get, set, tee) = (each("local.get"), each("local.set"), each("local.tee"));
    let push = format!("(if (local.get 1) (then (local.get 1) {tee} (local.set 2))) {get}").repeat(13);
    let pop = format!("{set} (br_if 0 (local.get 1))").repeat(13);
    format!(
        "(func $use (param {half})) (func $f (param i64) (local i32 {half} {half})
            (local.set 1 (i32.wrap_i64 (local.get 0))) (block {push} (call $f (local.get 0)) {pop}) {get} (call $use) (call $use))",
        half = "i32 ".repeat(25)
    )
}
