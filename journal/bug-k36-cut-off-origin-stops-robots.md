# A cut-off site stops another site's robots beyond retention (open, with K20)

A model tester of the relays showed it on real processes. A robot that lacks a `safety` message of a cut-off site stays stale (K36), or after a wipe not ready (K20), until that site returns.

**Cause.** Only the origin's Expire record ends a retention. Neither a feed record nor a safety summary says how long it lasts.

**No fix was attempted.** One needs the remaining retention in both formats, which relays of both releases parse strictly, and a deadline that survives a restart.
A local expiry must also never precede the origin's, whose ledger time stops while it has no quorum. Ignoring the message sooner would report a robot as current that lacks a retained `safety` message.
