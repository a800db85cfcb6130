# Demoting a voter that is down

**Problem (K22).** A restarted voter counts only once a quorum has admitted it. With one of three voters dead, one more restart
therefore stopped the ledger until the dead one returned. [That wait is necessary](../bugs/k22-interrupted-forced-recovery.md#proof)
while the dead voter is in the group, so the fix takes it out in time.

**Decision.** After 600 heartbeats without a response of a voting run, the leader drops that run by an ordinary change of the Raft
membership. The roster still lists the node, so the existing admission of new voters takes it back. At least two voters remain.

| Option | Result |
|---|---|
| Replace the voter by a spare gateway, in the roster | Not built. Most sites have no spare, and a timeout would choose where the site's data lives. |
| Demote it in the roster, so that it deletes its log | Not built. Taking it back would need stored state, and its log may be the last one left. |
| Demote it in the group only | Chosen. It needs no new entry, message or stored field. |

The timeout chooses no order or history: a change of voters is safe at any moment. `lab/historymodel` already searches
"a demotion and its reversal" with a rolled-back disk, in which a demoted voter may keep its log for any time.

## What it needed beside the timer

`possible_fork` measured the silence of the group's members. A recovery can continue a demoted voter's log, so the old majority then
cleared a zone for a robot of the other history. The silence now includes every desired voter
(`TestDemotedVoterThatIsRecoveredAloneBlocksTheOldMajority`).

## Checks

`TestRandomFaultsWithDemotions` is the random test of the group with a timeout of two heartbeats. It passed 1,500 seeds.
The system tests are in `lab/systemtest/demoted_voter_test.go`.

## Cost

- A restart of one of two voters is a cold start: positions lapse, immobilizations end, and no zone is clear for 3 s.
- If a second voter fails before the demoted one has returned, the group has no quorum. Without the demotion it had one, if the first
  had only been paused or cut off.
- A new leader counts from its election.
- A change of voters that keeps a demoted one completes only when that returns. Name its replacement in the same change.

## What remains

A restart within the first minute, and a cold start without a current voter, wait for the missing one. The proof above covers both, so they are in the failure model.
