# t-clients-5: a truncated answer looked like a refusal

- **Found by:** a model tester of the clients. The second release has it too.
- **Symptom:** a proxy whose bodies end with the connection was cut within a 202. `Publish` returned a JSON error without `ErrOutcomeUnknown`, although the message was accepted, so a repetition delivered it twice.
- **Cause:** such a body has no length, so the transport saw no error, and the client decoded it only after the failover had ended.
- **Fix:** for a change, such a body that is not JSON fails the attempt, like any other broken connection. It costs nothing with a length or chunks.
- **Test:** `TestPublishIsRepeatedAfterAnAnswerThatEndsWithItsConnection`. The tester's script passes.
