# The mirror ignored `--tls-ca` unless it had a certificate

A model found it by reading. Behind a proxy that asks for no certificate, the mirror trusted the system's authorities instead.

**Fix.** `Tls` no longer needs a certificate, and the mirror makes one if any of the three options is given.

**Test.** `test_a_mirror_reads_its_authority_though_it_has_no_certificate`.
