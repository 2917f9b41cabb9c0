;; A module for Marrow's layout 2, whose calls all fail. The last letter of a call says why: `a` is number 0.
;; `UPDATE_MODULE=1 cargo test --release -p stepwise-vm failing` makes failing.wasm from it.
(module
  (import "stepwise" "get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
  (import "stepwise" "put" (func $put (param i32 i32 i32 i32 i32 i32)))
  (import "stepwise" "delete" (func $delete (param i32 i32 i32 i32)))
  (memory 4 4)
  (table 1 1 funcref)
  ;; An account that exists, one that does not, and a byte that is no text.
  (data (i32.const 0) "annnew\ff")
  ;; The body that a call writes. Its number follows.
  (data (i32.const 16) "failing")
  (data (i32.const 32) "\03HRK\09available\01")
  (data (i32.const 64) "\03HRK\04hold\01")
  (data (i32.const 89) "\03HRK\04hold\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff\ff")

  (func $reply (param $at i32) (param $length i32) (result i64)
    (i64.or (i64.extend_i32_u (local.get $at)) (i64.shl (i64.extend_i32_u (local.get $length)) (i64.const 32))))
  (func $read (param $account i32) (param $length i32) (param $key i32)
    (drop (call $get (local.get $account) (local.get $length) (i32.const 0) (local.get $key) (i32.const 1024))))
  (func $write (param $account i32) (param $key i32) (param $body i32)
    (call $put (local.get $account) (i32.const 3) (i32.const 0) (local.get $key) (i32.const 16) (local.get $body)))
  (func $recurse (call $recurse))
  ;; Lays out one holding 2,000 times.
  (func $repeat (local $at i32)
    (loop $again
      (i32.store8 offset=128 (local.get $at) (i32.load8_u offset=32 (i32.rem_u (local.get $at) (i32.const 30))))
      (br_if $again (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 60000)))))

  (func (export "execute") (param $input i32) (param $length i32) (result i64) (local $how i32)
    (local.set $input (i32.sub (i32.add (local.get $input) (local.get $length)) (i32.const 4)))
    (local.set $how (i32.sub (i32.load8_u (local.get $input)) (i32.const 97)))
    (i32.store8 (i32.const 23) (local.get $how))
    ;; OutOfGas
    (if (i32.eq (local.get $how) (i32.const 0)) (then (loop $again (br $again))))
    ;; DeepStack
    (if (i32.eq (local.get $how) (i32.const 1)) (then (call $recurse)))
    ;; Unreachable
    (if (i32.eq (local.get $how) (i32.const 2)) (then (unreachable)))
    ;; Division
    (if (i32.eq (local.get $how) (i32.const 3)) (then (drop (i32.div_u (i32.const 1) (i32.const 0)))))
    ;; IndirectCall
    (if (i32.eq (local.get $how) (i32.const 4)) (then (call_indirect (i32.const 0))))
    ;; OutsideMemory
    (if (i32.eq (local.get $how) (i32.const 5)) (then (drop (i32.load (i32.const -8)))))
    ;; LongBody
    (if (i32.eq (local.get $how) (i32.const 6)) (then (call $write (i32.const 0) (i32.const 0) (i32.const 65537))))
    ;; LongAccount
    (if (i32.eq (local.get $how) (i32.const 7)) (then (call $read (i32.const 0) (i32.const 256) (i32.const 0))))
    ;; LongKey
    (if (i32.eq (local.get $how) (i32.const 8)) (then (call $read (i32.const 0) (i32.const 3) (i32.const 65))))
    ;; AccountNotText
    (if (i32.eq (local.get $how) (i32.const 9)) (then (call $read (i32.const 6) (i32.const 1) (i32.const 0))))
    ;; HeaderDeleted
    (if (i32.eq (local.get $how) (i32.const 10)) (then (call $delete (i32.const 0) (i32.const 3) (i32.const 0) (i32.const 0))))
    ;; NoHeader
    (if (i32.eq (local.get $how) (i32.const 11)) (then (call $write (i32.const 3) (i32.const 1) (i32.const 1))))
    ;; ManyReads
    (if (i32.eq (local.get $how) (i32.const 12)) (then (loop $again (call $read (i32.const 0) (i32.const 3) (i32.const 0)) (br $again))))
    ;; ManyWrites
    (if (i32.eq (local.get $how) (i32.const 13)) (then (loop $again (call $write (i32.const 0) (i32.const 0) (i32.const 1)) (br $again))))
    ;; Destroys
    (if (i32.eq (local.get $how) (i32.const 14)) (then (call $write (i32.const 0) (i32.const 0) (i32.const 8)) (return (i64.const 0))))
    (call $write (i32.const 3) (i32.const 0) (i32.const 8))
    (i64.const 0))

  (func (export "holdings") (param $input i32) (param $length i32) (result i64) (local $how i32)
    (local.set $input (i32.sub (i32.add (local.get $input) (local.get $length)) (i32.const 8)))
    (if (i32.eq (i32.load (local.get $input)) (i32.load (i32.const 16)))
      (then (local.set $how (i32.load8_u offset=7 (local.get $input)))))
    ;; Destroys
    (if (i32.eq (local.get $how) (i32.const 14)) (then (return (call $reply (i32.const 0) (i32.const 0)))))
    ;; Unlisted
    (if (i32.eq (local.get $how) (i32.const 16)) (then (return (call $reply (i32.const 64) (i32.const 25)))))
    ;; MalformedHoldings
    (if (i32.eq (local.get $how) (i32.const 17)) (then (return (call $reply (i32.const 32) (i32.const 9)))))
    ;; LargeHoldings
    (if (i32.eq (local.get $how) (i32.const 18)) (then (return (call $reply (i32.const 64) (i32.const 50)))))
    ;; NoLedger
    (if (i32.eq (local.get $how) (i32.const 19)) (then (call $read (i32.const 0) (i32.const 3) (i32.const 0))))
    ;; ManyHoldings
    (if (i32.eq (local.get $how) (i32.const 20)) (then (call $repeat) (return (call $reply (i32.const 128) (i32.const 60000)))))
    ;; Creates, which is number 16, and every item of the ledger
    (call $reply (i32.const 32) (i32.const 30)))

  (func (export "prepare") (export "query") (export "import") (export "export") (param i32 i32) (result i64)
    (i64.const 0)))
