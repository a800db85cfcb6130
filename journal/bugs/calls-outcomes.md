# Clients and ledgers reported wrong outcomes (ledger-07; clients-10, 13, 15; assumptions-01, 02; J2)

Three model testers showed these on real processes.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| ledger-07 | A message was `complete` although no member matched | Under the threshold `all`, any subset of the frozen targets passed the verification, also the empty one | The resolution counts the frozen targets that the answers lack. A selector with a name and a label now waits for the site too. | `TestReceiptsOfFormerMatchesAloneCompleteNoMessage` |
| clients-15 | An accepted publish was reported as rejected | The client forgot a call when it cancelled it | Both clients remember the keys and releases with an unknown outcome until a final answer. That covers a `Publisher`'s unsent messages. | `TestOutcomeStaysUnknownAfterACancellation`, `TestSuccessorOfAFailedPublishKeepsAnUnknownOutcome` |
| assumptions-01, 02; J2 | Behind nginx, an executed release was reported as rejected | nginx repeats a `PUT` or `DELETE`, and the clients counted one connection as one copy | A gateway reports that a request has passed a proxy, and only a final rejection counts then | `TestRejectionOfAProxysSecondCopyLeavesTheOutcomeUnknown`, `TestOutcomeOfAChangeWithoutASuccess` |
| clients-10 | `publish --level applied` exited with 0 for a pending message | It derived the outcome from the counts | It asks the ledger | `TestRepeatedPublishTakesItsOutcomeFromTheLedger` |
| clients-13 | The Python README's `send_order` returned success for a pending message | It returned the missing peers, and a silent site has none | It raises unless the outcome is `complete`. `Status` has `unverified_sites`. | `TestExamplesOfTheReadmeWorkWithTheFirstGatewayDown` |
| A lead | Commands exited with 0 after a failed write, and a watch continued | Text output ignored errors | A failed write ends a watch, and gives exit code 1 | `TestCommandFailsIfItsOutputIsLost` |
| A lead | Spaces around a key counted over HTTP/2, and not over HTTP/1.1 | Only one parser trims | Gateways and clients trim | `TestSpacesAroundAKeyDoNotCountOverHTTP2` |

**Cost.** A message fails with `no_targets` also if its last match lost the label after the publish and before its site's answer, since the answer has no time.
A message to `name=` with a label is pending while that member's site is silent. Behind a proxy, a 401, 404 or 429 for a `PUT` or `DELETE` is an unknown outcome.
