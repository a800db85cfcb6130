# Model review of the dashboard, `init`, the packages and the robot's size in 0.5.0

A model tester that wrote none of these changes spent about 15 minutes on them. It found [three wrong texts](../bugs/dashboard-texts-for-the-wrong-subject.md) in the dashboard, and two weakened checks.

## What held

| Subject | Test | Result |
|---|---|---|
| Clicks | Chromium on 60 real processes; the button is held for 400 ms on a message, a missing device and a blocking robot | 45 of 45 arrive |
| Verdicts | Close a zone, change the site, pause a robot, lose and regain the quorum | The live region keeps no outdated verdict |
| Members | A blocking, an immobilized and a removed robot | Each page has the right state |
| Focus | A blocking robot's link, during a second of updates | It stays. Tiles that change their order were not tested. |
| `init` | 16,501 and 20,001 members | It names the site and the limit, and writes nothing |
| `kernwick.Open` | A leaf, a relay and a gateway, 8 edits of `node.yaml`, with and without `relay.WithRole`, compared with 0.4.0 | 43 of 48 results are equal. In 5, a faulty relay or gateway without that option now reports the missing option first. |
| Released rosters | Open each role from the `init` of 0.1.0 to 0.4.0 | 12 of 12 open |

`FindForeignRoster`, the CBOR methods and the packages were only read, and their existing tests run. No package was installed.

## Changed checks

| Check | Verdict |
|---|---|
| `TestMessageListKeepsFocusFilterAndGatewayTime` | Stricter: the same element must keep the focus while its text changes |
| `replay.c` of the C leaf | As strict: a skipped entry lacks a status line, and the test compares all four |
| `TestUnpackedRelease` | As strict: only the file's name differs |
| No word budget for the known issues | Weaker, and accepted: the budget would keep open bugs off the list. The rest of the README keeps its 700 words. |
| The bridge's "refusal" case | Stricter: it also requires the reason code |
| The specification check of JSON lines | Sound: it drops only an unfinished last line, and only after a failed write. Its test shows that such a line is an error otherwise. |
| The CBOR schema's case for `roster.Roster` | As strict: the schema file is unchanged |
| The backup of an unknown site, in `e2e/backup_test.go` | Stricter: it keeps the old error, and adds the refusal to replace another site's file |
| `TestRootIsRotatedUnderClosures` | **Was weaker, now restored.** It delegated to the site with the closures, so it no longer rotated a site that has robots and no issuer. The other site now has the early issuer and join token. Every assertion stays. Nobody else has reviewed this edit. |
| The fixes of commits and cursors by their tester | They remove no line from an existing test |
| `TestPublishesAreRefusedBeforeTheirMemoryExceedsTheLimit` | **Was weaker, and has its old workload again.** With tickets it no longer covered callers such as `curl`. A second case sends none, and allows 3.5 MiB more for the nonces, so it is less strict than in 0.4.0. The cases took 42.4 and 45.5 MB. Nobody else has reviewed this edit. |
| `TestImportChangesNoAnswer`, `TestEachOutcomeAndRefusalHasOneEvent`, `TestImportKeepsUnresolvedSitesAndBacklogs` | Sound: an export and an audit export do wait for the steps of a removal, and no assertion changed. The last two no longer run a command between those steps. |
| `TestExportHasEveryFieldOfAnArtifact` | Accepted: the exempted `FirstHistory` is new. Without it a site withholds a version until a resend, which is [a recorded cost](../bugs/rollout-earlier-recovery-withholds-versions.md) and no wrong answer. |

Another model read the two restored workloads. Neither removes an assertion.
