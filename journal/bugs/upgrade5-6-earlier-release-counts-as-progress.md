# upgrade5-6: a change of voters waited for an earlier release without end

- **Found by:** a model tester of upgrades.
- **Symptom:** `gateways replace` with a gateway that was not upgraded still said "is catching up" after 100 s. Once, `sites add` borrowed a gateway of the first release, and the site had no quorum.
- **Cause:** such a voter ignores the ledger's consensus messages, but its own arrive, so it counted as reachable.
- **Fix:** the site's health reports a voter as unreachable once it has sent an earlier kind of message for 2 s without announcing the revised rules. The command then ends after its stall timeout, and its advice names the upgrade. `sites add` prefers gateways that report a version, and prints a note if it must borrow another.
- **Second fix:** without a quorum, each voter's answer to the survey has its release and the earliest one that its ledger accepts. The roster's settings and edits also imply one.
  The report lists an earlier voter as unreachable, and `kernwick sites` names that cause. The survey of a forced recovery is unchanged, so that it takes no running voter for a stopped one.
- **Rejected:** dropping those messages. A voter of this release with an empty disk sends the same kinds.
- **Cost:** a voter that has not reached the switch also announces itself to the nodes that have contacted it.
- **Test:** `TestVoterOnAnEarlierReleaseIsReportedAsUnreachable`. The test cluster's earlier release no longer sends the announcement, like the real ones.
  `TestSurveyComparesEachReleaseWithTheLedgersRules` covers the survey, which was also run with both released binaries, and `TestNewSiteBorrowsUpgradedAndConnectedGatewaysFirst` covers `sites add`.

## Status

Fixed through an upgraded gateway. A voter of the second release still counts as reachable if no voter that answers has applied the switch, and the roster has no edit.
`TestSurveyWithoutAnUpgradedReplicaReportsTheSecondReleaseAsUnreachable` is the expected failure. That voter is unreachable once the upgraded one answers.
