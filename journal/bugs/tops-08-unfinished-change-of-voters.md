# An unfinished change of voters lost its leaving voters

- **Found by:** a model tester (tops-08, tops-11).
- **How it showed:** After an upgrade or a recovery, old and new gateways all voted and none was leaving, so stopping the old ones ended the quorum. A leaving voter that was demoted never voted again, although its replacement was still down.
- **Cause:** A charter cleared the leaving voters, and the export lacked them. The leader admitted only desired voters.
- **Fix:** The export has them, and a charter keeps them unless too few of the others take part. The leader admits a leaving voter while the group has fewer voters than desired.
- **Test:** `TestChangeOfVotersContinuesInALaterHistory`, `TestDemotedLeavingVoterVotesAgainUntilItsReplacementDoes`
