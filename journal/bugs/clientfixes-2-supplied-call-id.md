# A rejected publish with a supplied call ID blocked its sender

A model tester of the fixes of the client found it.

- **Cause:** A supplied ID counted as an unresolved copy, which a gateway's own rejection can never resolve.
- **Fix:** It still makes the outcome unknown, but the client retains only copies of its own.
- **Test:** `TestSuppliedCallIDDoesNotBlockItsSender`
