# A paused leader deleted a staged payload and then committed its message

A model tester of the relays' fixes found it on real processes with one voter: after a pause of 22 s, the sender's later messages stayed blocked.
It was a regression of the fix for [rejected publishes](ledger-5-rejected-publishes-fill-disks.md), which removed the grace period that had hidden it.

**Cause.** A pin ended 20 s after its start if the replica was current. A leader always counts as current, also with uncommitted entries, and so does a follower that reads an old heartbeat.

**Fix.** A pin ends only once the replica has applied all that its log held a second after those 20 s (`proposalHorizon`).

**Cost.** A pin lasts up to 3 s longer.

**Test.** `TestPausedLeaderKeepsThePayloadOfAnUncommittedEntry`.
