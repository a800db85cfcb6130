# A forced recovery forked a ledger that still had a quorum (K8)

The developers had documented it, and a model tester of histories showed it: after `sites recover` on a cut-off voter, two ledgers served the site.

**Fix of a part.** A survey already reaches the other voters through any gateway. A recovery is now also refused if, after the command arrived,
a relay reports that the old leader had a quorum. No cost is known.

**Open, with no fix.** A voter that hears nothing receives the same packets whether the others are destroyed or only cut off, so refusing in both cases abolishes the recovery.
The others likewise cannot tell a recovered voter from a dead one, and must keep serving as a majority. The command therefore rests on the operator's statement that they are off.
Once both sides meet, the old one commits nothing further.

**Tests.** `TestRecoveryIsRefusedWhileARelayReachesTheQuorum`, `TestOldMajorityCannotMergeIntoAForcedHistory`.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds for a total partition.** Without a recovery, senders never again get a state after the loss of a majority. A majority that stops whenever one voter is silent breaks P5.

- **Not covered: another node hears the old quorum.** `startRecovery` in `router/survey.go` reads only the `confirmedAt` of the gateway that got the command.
  Let the survey also ask the other survivors and one gateway of each site for a confirmation that is newer than the request. Cost: one optional field, and no further wait.
- **The fork can cause a false clear.** The old majority takes a silent robot outside a zone as stopped after 2.04 s, while the recovered ledger may give it a valid open state.
  Only the holder `recovery` prevents that. Refuse its release until each excluded voter has been removed or has rejoined (`ledger/zone_closures.go`). Cost: one more step, and it still rests on the operator.
