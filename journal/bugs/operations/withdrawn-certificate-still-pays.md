# A withdrawn certificate kept its open requests and the witness

**Found** by a model, testing 0.7.0 from outside. This also covers `withdrawn-certificate-stops-votes` and `damaged-withdrawn-list-readmits`.

**Cause.** A certificate was judged only when its headers came, routes for anybody admitted it, and the list's reader skipped damaged entries.

**Fix.** A withdrawal ends open requests and leaves no route. A damaged list refuses everybody, and a vanished one stays in force. Refusing all text between entries would have refused OpenSSL's own output.

**Tests.** Three in `tests/test_access.py`. Its script, `withdrawn-certificate-stops-votes`, `damaged-withdrawn-list-readmits` and their controls hold. The tests were not run without the fix, and the cost was not timed.
