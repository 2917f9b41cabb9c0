# A module and an unknown protocol at one height crashed every validator

Found by a model that wrote none of the code. All four aborted as soon as the module was uploaded, and again at each restart.

**Cause.** The trial started the upgrade's whole block on a copy, protocol included, and expected its rules. Nothing kept the motion out either: only
a chain's first motion for a protocol waited for the validators' adverts.

**Fix.** The trial enacts only the code, and starting a block gives an error where it panicked. Every motion for a protocol waits for every
validator's advert, unless it says to leave some behind. A leader on 0.5.0 still takes it, so the command passes over such a node, and validators do
not report ready while one of them lacks the protocol. It then lapses.

**Under protocol 2.** The same, since no rule is involved. Nodes on 0.5.0 keep the crash.

**Test.** `a_module_is_tried_although_an_unknown_protocol_has_its_height` in `engine/tests/engine/brakes.rs`,
`a_later_protocol_is_refused_while_a_validator_lacks_it` in `sim/tests/nodes/motions.rs`, and the roll from 0.5.0 in `tests/test_rolling.py`, where
the old leader decides the motion.

**Cost.** A validator that is down blocks the motion short of `--leave-behind`. A follower refuses
its approvals.

The script that found it named a made-up protocol 3. It was rerun with version 4 and `leave_behind`, since 3 exists and validators refuse the motion
otherwise.
