# Three members could take all of a lane

**Found by** a model, by reading.

**Cause.** Each could take half of what was free, and an eighth was kept for operators.

**Fix.** Another eighth is only for callers that hold nothing. So it takes as many flooding members as that part has places to shut another out.

**Test.** `each_member_leaves_room_for_the_next_and_all_leave_some_for_operators`.

**Cost.** Beside two floods, each other member has one request of that lane at a time.
