# upgrade5-6: a change of voters waited for an earlier release without end

- **Found by:** a model tester of upgrades.
- **Symptom:** `gateways replace` with a gateway that was not upgraded still said "is catching up" after 100 s. Once, `sites add` borrowed a gateway of the first release, and the site had no quorum.
- **Cause:** such a voter ignores the ledger's consensus messages, but its own arrive, so it counted as reachable.
- **Fix:** the site's health reports a voter as unreachable once it has sent an earlier kind of message for 2 s without announcing the revised rules. The command then ends after its stall timeout, and its advice names the upgrade. `sites add` prefers gateways that report a version, and prints a note if it must borrow another; that choice has no test.
- **Rejected:** dropping those messages. A voter of this release with an empty disk sends the same kinds.
- **Cost:** a voter that has not reached the switch also announces itself to the nodes that have contacted it.
- **Test:** `TestVoterOnAnEarlierReleaseIsReportedAsUnreachable`. The test cluster's earlier release no longer sends the announcement, like the real ones.

## Status

Fixed for a site with a quorum. The survey of a site without one still lists such a voter as reachable.
Fixes left to try: report the release in the survey.
