# A quiet stretch of the archived feed could not be read

Found by a model that wrote none of the code, on 0.7.0. The Python client gave up after 60 s and 2,882 requests to the bucket.

**Cause.** Each block took a request, and each read checked the file's seal again.

**Fix.** A request reads up to 1 MiB ahead, and a seal is checked once in a term. The script then took 1 s and 7 requests. A page got no limit in time, since clients compare the pages of different nodes.

**Test.** `small_blocks_in_a_row_are_fetched_by_one_request`.

**Cost.** Up to 8 MiB of memory.
