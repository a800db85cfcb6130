# Commands replaced a linked root key and an operator's CA (assumptions-04, 09)

A model tester linked `authority.key` to another volume. A rotation wrote both private keys into the fleet directory instead. `members renew` also deleted a CA that had been added to `tls-ca.pem`.

**Cause.** `rename` replaces a link and not its target. Before the first rotation, the CA file was rewritten whole, to replace the certificate of 0.1.0.

**Fix.** Every replacement of a file outside a data directory resolves the link first, and fails if its target is absent. Only that one certificate is replaced.

**Cost.** None.

**Tests.** `TestSaveWritesThroughASymbolicLink`, `TestWriteTLSAuthoritiesKeepsOtherCertificates`
