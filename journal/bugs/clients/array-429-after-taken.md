# An array got 429 after its payment was taken

**Found by** a model that wrote none of the code, on 0.5.0. Slow uploads filled the room for bodies, and the array's answer was larger than its request.

**Cause.** The answer's room is charged after the handler has run, and a lack of it gave `busy`.

**Fix.** A 202 that has no room becomes 503 `answer-lost`. Reserving the room first was rejected: an answer's size is not known, and its bound of about 6 MB would let ten arrays fill the lane.

**Test.** `what_was_taken_gets_no_4xx_when_its_answer_has_no_room` in `crates/node/server/src/limits/lane.rs`.
