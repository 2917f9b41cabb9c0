# The test of the history archive assumed that its damage had arrived

On a busy machine the test damaged a file in a bucket, and the follower's feed then answered 200 and not 503. It did not recur, so the cause is not known. Reading found three assumptions in the test.

- It did not check the server's answer to its own write. It now repeats a write until that succeeds.
- It took the files' names from the node's log, which lacks a file whose upload timed out and arrived all the same. It now lists the archive.
- It expected a refusal at once, although a cache may still have the right block. It now asks until it is refused, and every answer before that must have the right calls.
