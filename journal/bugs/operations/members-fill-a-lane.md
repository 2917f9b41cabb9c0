# Many members together could fill a lane (also K103)

**Found by** a model, by reading.

**Cause.** A room keeps an eighth for callers that hold nothing. Enough members took that too.

**Fix.** A member that holds nothing gets one request, or a 1,024th of the bytes, beside a full room. So memory can pass the room's size by that much for each member.

**Test.** `each_member_leaves_room_for_the_next_and_all_leave_some_for_operators`, with 100 members for 64 places.

**A stranger's upload (K103)** takes no room, since the gate refuses it before the lane. `test_no_strangers_body_pushes_an_upload_out` sends 48 MiB into the last byte of an upload. With `api_open` nobody is a stranger, and one operator's address can still push out another's upload.
