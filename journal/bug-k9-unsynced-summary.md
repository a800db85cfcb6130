# A wiped robot was ready without a message that it had confirmed

This was [known](hardening.md), from reading. Receipts for another site's `safety` message did not wait for the sync of the relay's summary, so a power loss during a WAN cut could erase every trace of a confirmed message.

**Fix.** A relay reports such a receipt only as far as its durable summary names the message. Offers do not wait. The checker now requires of a ready node each retained `safety` message of another site that it has confirmed.

**Cost.** A receipt waits for up to two syncs of its relay, which overlap the device's own. It waits [at most 1 s](bug-relayfixes-3-hung-summary-write.md) for one write.

**Failed attempt, and what remains.** Holding the receipts also while the write fails broke `TestOnlyGatewayOfASiteForwardsPayloadsWithAFullDisk`: such a site confirmed nothing of other sites.
They are released then, so the bug remains if the disks of all relays of a site fail or hang. `TestWipedRobotIsNotReadyWithoutAConfirmedMessageThatNoRelayCouldStore` is an expected failure.

**No fix keeps both promises.** Take two runs that end with a WAN cut, a power loss and a wiped robot. In one, no relay could write while the message arrived; in the other, it was never published.
The site's disks and inputs are then equal, so the robot is ready in both or in neither. Neither stops every site that restarts without its WAN.
The only other choice is the failed attempt: to confirm nothing of other sites while all disks fail.
By the same argument, a site whose relays are all down could confirm nothing of other sites through fallback gateways, which store no summary for it. That trigger is from reading.

Test: `TestReceiptOfARemoteSafetyMessageWaitsForItsSummary`.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**Not proved.** The two runs are equal only if no other reachable device, and no application's cursor, has the message. These fixes are left to try:

- **Devices as witnesses.** An Attach names a device's position. One beyond a relay's summary shows that the summary is outdated, so the relay can report a wiped robot as not current.
- **A narrower refusal.** Only a wiped robot must wait, and only at a relay that has not heard the origin since its start. That stops no site and delays no delivery. Cost: that robot stands until the WAN returns.
- **Fallback gateways** have working disks, so they can store a summary for the site that they serve. That helps while they are reachable.
