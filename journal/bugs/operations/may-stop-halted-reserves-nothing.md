# A halted validator's yes from `node may-stop` reserved nothing

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A validator halted on a failed write, got a yes, and mended itself. A second of four got a yes 6 s later. Both stopped, and so did the chain.
- **Cause.** A halt was taken to last, so the command asked for no leave. A leave would not have outlived the restart with which a node mends itself either, even one that it got before the halt.
- **Fix.** A halted node takes leave too. A process that starts itself again passes on what is left of its leave, in its environment, since its disk may take no writes.
- **Test.** `test_the_leave_of_a_halted_validator_holds_after_it_has_mended_itself`, in `tests/test_health.py`.
- **Cost.** One that has mended itself, and is not stopped after all, denies the others a stop for the rest of the two minutes.
