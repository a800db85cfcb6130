# A closure with a payload got 429 during safety uploads

A model tester of the clients found it with eight uploads of 4 MiB.

- **Cause:** The pool's capacity came from the request's own limit, which is small for a closure.
- **Fix:** It comes from `max_payload`.
- **Test:** `TestClosureFitsBesideTheLargestSafetyUpload`
