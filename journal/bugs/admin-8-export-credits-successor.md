# An export without a quorum credited a receipt to a robot that never ran

A model tester of the operator's tools found it. Site b lost an enrollment and [assigned its index again](review-1-forked-rosters.md). A surviving voter of site a then exported the lost member's receipt under the new member's name.

- **Cause:** Only the leader told the gateway about former members.
- **Fix:** Without a quorum, the replica that returns the first page adds those that it knows, and those that a gossiped roster is about to replace. A search for a member then repeats that page.
- **Tests:** `TestVoterWithoutAQuorumListsFormerMembers`, `TestExportWithoutAQuorumSearchesTheFormerIndexOfAMember`

## Events that the survivor has not applied

A survivor that lags, or has restarted from an older snapshot, can export events that follow its own state. If that state never had the lost member, the export still named the successor.
If it had only the lost member, the export credited the successor's later receipts to that one.

- **Fix:** In such events, a member of another site keeps its name only if the state and the gossiped roster have the same key at its index. Otherwise it is `SITE#INDEX`, also in a search for a member.
- **Cost:** A roster does not show whether its site has lost history. So without a quorum, every member that was enrolled after the survivor's state is unnamed in those events.
- **Test:** `TestVoterWithoutAQuorumNamesNoUnverifiedMemberInUnappliedEvents`

## Status

Fixed. Fixes left to try: none known.
