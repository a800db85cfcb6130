# A resend replaced a newer version, or was complete too early (record-21, 25; resend-share, J5)

A model tester found the first two on real processes. The others were known from a [model review](../reviews/names-and-resends.md).

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| record-21 | A robot got `map@v1` after `map@v2` | Only equal subjects were versions | Subjects with one `NAME@` are. The ledger refuses the copy if it has a later one than the gateway examined, also a purged one. | `TestResendOmitsTheTargetsOfEveryLaterVersion`, `TestResendIsRefusedAfterAVersionThatTheGatewayHasNotExamined` |
| record-25 | A device ended on outdated attributes | Only the digests were compared | The subject, type and attributes count too | `TestVersionWithOtherAttributesHasOtherContent` |
| resend-share | A copy was `complete` without reaching a new device | Targets that had the original counted toward its share | The ledger applies a percentage to the required targets that lack the original, and adds the others. If no required target lacks it, all that do are required. | `TestCompleteResendHasReachedADeviceThatLackedTheMessage` |
| J5 | `publish --resend-of` was `complete` without an omitted target | Only `ResendMessage` checked for unknown targets | The gateway checks every resend | `TestResendRefusesAMessageWithAnUnverifiedSite` |

**Cost.** Every resend reads the original's status. One with `@` in its subject also lists the sender's later messages, at most 20,000, and the ledger scans that sender's subjects.
A copy stays pending while a required device that has the original is away. A stated count is taken as it is.
