# A rotation cut off join tokens and running clients (assumptions-05, assumptions-06, reports-75)

Model testers rotated the root and renewed the gateways' TLS certificates. An earlier join token then failed, as did a running Python client and nginx, although their `tls-ca.pem` was current.

**Cause.** Each root has its own TLS authority. A token pins those of its time, and the clients read their file once.

**Fix.** A rotation signs the new TLS authority with the former one. `authority.key` keeps these cross-certificates, a gateway presents them to a client that asks in its ALPN list, and `join` follows them from the pinned authority.
The Python client reads `ca_file` again when it changes.

**What stays.** nginx, and a Go program with its own pool, need a reload, which the manual's rotation now has as a step. They cannot follow a cross-certificate, because every released authority has a path length of 0.
A rotation by 0.4.0 has left no cross-certificate, so a token from before it needs `--ca`.

**Cost.** One more certificate in a join's handshake for each rotation. Presenting them to all was tried: a Go client with an old file then reports a path length, and not an unknown authority.

**Tests.** `TestRootIsRotatedUnderClosures`, `TestClientFollowsItsCAFile`
