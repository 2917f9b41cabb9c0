# Ten blocks swept nothing in a flood (K160)

**Found by** `a_flood_is_refused_at_the_door_while_the_sweep_goes_on_and_the_brakes_work`, once, on an overloaded machine. Its headers were not kept.

**No stall was found.** We ran that flood on two cores and on one, at a load of 150. Of 122 blocks, 120 took a step.

**The same symptom needs no stall.** The test allows 5 items a block, and the ceiling also counts those that payments have converted already. `swept` does not. With its 3,000 accounts and 1,500 transfers a second,
147 of 149 blocks took a step, yet the last 46 swept nothing. The test sends 100 a second, so it gets there if its start is held up for over two minutes. We infer that this happened.

The test is unchanged, and can still fail that way. The simulator's `pace` checker demands a cause for each block with no step.
