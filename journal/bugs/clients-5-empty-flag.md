# CLIENTS-5: an empty flag meant true

- **Found by:** a model tester of the HTTP API and its clients.
- **Symptom:** `off_site=`, as an unset shell variable produces it, declared an unconfirmed robot off site, and its zone was clear. `allow_empty_require=` made a publish `complete` without a receipt.
- **Cause:** `getFlag` took a parameter without a value for true, although the manual says that an empty parameter is an error.
- **Fix:** a flag needs a value. The other readers in `query.go` already reject an empty one. A bare `?off_site`, which no document showed, is now a 400 too.
- **Test:** `TestEmptyFlagIsRejected`.
