# The API altered or ignored ambiguous input

A model tester of the clients listed three leads.

- **Symptoms:** `Positions` beside `positions` replaced zones silently. An empty `Idempotency-Key` was ignored, so a repetition published twice. Invalid UTF-8 tripled a body, beyond what a link carries.
- **Cause:** The JSON decoder matches fields in any letter case and replaces invalid bytes. The header had no check.
- **Fix:** Each is a 400.
- **Tests:** `TestBodyThatTheDecoderWouldAlterIsRejected`, `TestEmptyIdempotencyKeyIsRejected`
