# Long headers passed, or got no problem document

**Found by** a model that tested the API.

**Cause.** The limit was only that of the HTTP library's buffer, which a read can overshoot. The library also answers a request that it cannot parse by itself, with no body.

**Fix.** The library gets an exact limit. `server/src/unparsed.rs` holds back its own answer, and sends `too-large` or `malformed`.

**Test.** `test_headers_past_the_limit_get_a_problem` and `test_a_request_that_is_no_http_gets_a_problem_also_after_an_answer`.

**Cost.** The status is 413, as for every other size limit, and no longer 431.
