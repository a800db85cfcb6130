# receive --count exited before it reported applied

A model tester of the devices ran `receive --count 1` with its own node. The file existed, and the message stayed `delivered`.

Closing a node stores the last commit, but sends no claim for it. `receive` now syncs, sends the claims, and waits until a later poll is answered.
It exits about 1 s later, or 3.5 s without a relay; the next start then reports them. Test: `TestReceiveReportsItsLastFileAsAppliedBeforeItStopsTheNode`.
