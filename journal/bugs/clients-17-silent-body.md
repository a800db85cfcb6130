# A rejected request with a silent body had no timeout

A model tester of the clients found it with a POST without a token.

- **Cause:** Only `readBody` set a read deadline, and `net/http` drains a body before it writes an early rejection.
- **Fix:** Every HTTP/1 request with a body starts with a deadline of 10 s.
- **Test:** `TestRejectedRequestWithASilentBodyIsAnswered`
