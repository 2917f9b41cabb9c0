;; A layout that follows failing.wat, with registers, a rate and an inverse. Its calls fail as that module's do.
;; `UPDATE_MODULE=1 cargo test --release -p stepwise-vm failing` makes failing_layout.wasm from it.
(module
  (import "stepwise" "put" (func $put (param i32 i32 i32 i32 i32 i32)))
  (import "stepwise" "register" (func $register (param i32 i32 i32) (result i32)))
  (memory 4 4)
  (data (i32.const 0) "new")
  ;; The body that a call writes. Its number follows.
  (data (i32.const 16) "failing")
  (data (i32.const 32) "\03HRK\09available\01")
  ;; Guards that the sums 1 and 2 are at least zero.
  (data (i32.const 64) "\01\00\04")
  (data (i32.const 96) "\02\00\04")
  ;; A test puts a 1 here.
  (data (i32.const 128) "holdings trap: 0")

  (func $reply (param $at i32) (param $length i32) (result i64)
    (i64.or (i64.extend_i32_u (local.get $at)) (i64.shl (i64.extend_i32_u (local.get $length)) (i64.const 32))))
  (func $ask (param $at i32) (param $length i32)
    (drop (call $register (local.get $at) (local.get $length) (i32.const 1024))))
  ;; The number in a body that a call wrote, or else 0.
  (func $how (param $input i32) (param $length i32) (result i32)
    (local.set $input (i32.sub (i32.add (local.get $input) (local.get $length)) (i32.const 8)))
    (i32.mul (i32.eq (i32.load (local.get $input)) (i32.load (i32.const 16))) (i32.load8_u offset=7 (local.get $input))))

  (func (export "execute") (param $input i32) (param $length i32) (result i64) (local $how i32)
    (local.set $input (i32.sub (i32.add (local.get $input) (local.get $length)) (i32.const 4)))
    (local.set $how (i32.sub (i32.load8_u (local.get $input)) (i32.const 97)))
    (i32.store8 (i32.const 23) (local.get $how))
    ;; UnfitRequest
    (if (i32.eq (local.get $how) (i32.const 0)) (then (call $ask (i32.const 0) (i32.const 0))))
    ;; UnneededGuard
    (if (i32.eq (local.get $how) (i32.const 1)) (then (call $ask (i32.const 64) (i32.const 20))))
    ;; ManyGuards
    (if (i32.eq (local.get $how) (i32.const 2)) (then (loop $again (call $ask (i32.const 96) (i32.const 20)) (br $again))))
    (call $put (i32.const 0) (i32.const 3) (i32.const 0) (i32.const 0) (i32.const 16) (i32.const 8))
    (i64.const 0))

  (func (export "holdings") (param i32 i32) (result i64) (local $how i32)
    (local.set $how (call $how (local.get 0) (local.get 1)))
    ;; InNewHoldings
    (if (i32.eq (i32.load8_u (i32.const 143)) (i32.const 49)) (then (unreachable)))
    ;; OffRate, which is number 3, and every item of the ledger
    (select (call $reply (i32.const 32) (i32.const 30)) (i64.const 0) (i32.le_u (local.get $how) (i32.const 3))))

  (func (export "cells") (param i32 i32) (result i64)
    ;; UnfitCell, once no inverse fails number 4 first
    (call $reply (i32.const 0) (i32.eq (call $how (local.get 0) (local.get 1)) (i32.const 4))))

  ;; The body without the item before it.
  (func $same (param $input i32) (param $length i32) (result i64) (local $item i32)
    (local.set $item (i32.add (i32.load8_u offset=3 (local.get $input)) (i32.const 4)))
    (call $reply (i32.add (local.get $input) (local.get $item)) (i32.sub (local.get $length) (local.get $item))))

  (func (export "revert") (param i32 i32) (result i64) (local $how i32)
    (local.set $how (call $how (local.get 0) (local.get 1)))
    (if (i32.eqz (local.get $how)) (then (return (call $same (local.get 0) (local.get 1)))))
    ;; InOldHoldings: the old module cannot read number 17, and finds no money in number 14.
    (i32.store8 (i32.const 23) (select (i32.const 17) (i32.const 14) (i32.eq (local.get $how) (i32.const 5))))
    (call $reply (i32.const 16) (i32.const 8)))

  (func (export "convert") (param i32 i32) (result i64) (local $place i32) (local $body i32)
    ;; InConvert
    (if (call $how (local.get 0) (local.get 1)) (then (unreachable)))
    ;; The same body, and four zero bytes for no gifts.
    (local.set $place (i32.add (i32.load8_u offset=3 (local.get 0)) (i32.load8_u offset=4 (local.get 0))))
    (local.set $place (i32.add (local.get $place) (i32.const 5)))
    (local.set $body (i32.sub (local.get 1) (local.get $place)))
    (memory.copy (i32.const 2048) (i32.add (local.get 0) (local.get $place)) (local.get $body))
    (call $reply (i32.const 2048) (i32.add (local.get $body) (i32.const 4))))

  (func (export "prepare") (param $input i32) (param $length i32) (result i64)
    ;; MalformedPlaces, for the letter `z`
    (local.set $input (i32.sub (i32.add (local.get $input) (local.get $length)) (i32.const 4)))
    (call $reply (i32.const 0) (i32.eq (i32.load8_u (local.get $input)) (i32.const 122))))

  (func (export "query") (export "import") (export "export") (param i32 i32) (result i64)
    (i64.const 0)))
