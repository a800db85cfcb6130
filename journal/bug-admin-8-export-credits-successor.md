# An export without a quorum credited a receipt to a robot that never ran

A model tester of the operator's tools found it. Site b lost an enrollment and [assigned its index again](bug-review-1-forked-rosters.md). A surviving voter of site a then exported the lost member's receipt under the new member's name.

- **Cause:** Only the leader told the gateway about former members.
- **Fix:** Without a quorum, the replica that returns the first page adds those that it knows, and those that a gossiped roster is about to replace. A search for a member then repeats that page.
- **Limit:** A survivor whose own state never had the lost member cannot name it.
- **Tests:** `TestVoterWithoutAQuorumListsFormerMembers`, `TestExportWithoutAQuorumSearchesTheFormerIndexOfAMember`
