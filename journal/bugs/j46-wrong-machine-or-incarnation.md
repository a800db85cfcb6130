# A wrong machine or incarnation was accepted (J46; partly open)

- **Found by:** a [model review](../reviews/key-lock.md) of the key's lock.
- **Symptom:** `members confirm --incarnation` accepted any number up to the latest start. With a wrong one, the duplicate returned and blocked every zone.
- **Cause:** the lock did not keep which starts had run together.
- **Fix:** it keeps the earliest of them, and a lower number gets 409 with the range. A duplicate that a history has inherited has no such bound.
- **Test:** `TestConfirmationOfAStartThatEndedBeforeTheDuplicateFails`.
- **What remains:** the number of the wrong one of the two starts is a false statement that only the duplicate's return can refute. A mistyped `--machine` is the same request as the binding of a replacement
  that has not started yet, which must be accepted to lock a copy out. Both only stop a robot. `TestBindingToAMistypedMachineFails` is the expected failure.
