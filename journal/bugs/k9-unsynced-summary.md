# A wiped robot was ready without a message that it had confirmed

This was [known](../decisions/hardening.md), from reading. Receipts for another site's `safety` message did not wait for the sync of the relay's summary, so a power loss during a WAN cut could erase every trace of a confirmed message.

**Fix.** A relay reports such a receipt only as far as its durable summary names the message. Offers do not wait. The checker now requires of a ready node each retained `safety` message of another site that it has confirmed.

**Cost.** A receipt waits for up to two syncs of its relay, which overlap the device's own.

**Failed attempt.** Holding the receipts also while the write fails broke `TestOnlyGatewayOfASiteForwardsPayloadsWithAFullDisk`: such a site confirmed nothing of other sites.
They were therefore released after an error or [1 s](relayfixes-3-hung-summary-write.md), and the bug remained if the disks of all relays of a site failed. Fallback gateways stored no summary at all.

## Copies of the summary

A model review pointed out that other disks still work in those cases. No receipt now leaves a relay without a durable summary:

- A relay whose write fails or hangs sends the summary to its neighbors in the site and to the voters of the site's ledger. The first confirmation releases the receipts.
  A robot cannot become ready without that ledger, and a cold start needs all voters, so a borrowed voter is as good a place as the site itself.
- A fallback gateway stores the summary of the site that it serves, and copies it to the gateways of its own site, since the other site may link only to their leader.
- A relay asks every gateway for its site's summaries when their link opens. A copy keeps its remaining retention, so [K20 and K36](k36-cut-off-origin-stops-robots.md) stay fixed.

**Cost.** While the disks of a relay, of its neighbors and of its site's voters all fail, its devices get remote `safety` messages but stay `pending`. Such a site's own ledger accepts nothing either.
A receipt through a fallback gateway waits for a sync.

**Regressions.** Receipts [waited for earlier releases](batch10-3-receipts-wait-for-earlier-releases.md), and copies [kept expired messages](batch10-6-stale-summary-copy.md).

**Tests.** `TestReceiptOfARemoteSafetyMessageWaitsForItsSummary`, `TestWipedRobotIsNotReadyWithoutAConfirmedMessageThatNoRelayCouldStore`, `TestRemoteReceiptIsReportedWhenOneDiskOfItsSiteRecovers`,
`TestBorrowedVotersStoreTheSummaryOfAGatewayWithAFailingDisk`, `TestFallbackGatewaysStoreTheSummaryOfASiteWithoutRelays`.

## What no fix can cover

All relays of a site are off, and a robot uses a fallback gateway. In one run it confirms a message that targets only itself; in the other, nothing is published. Then the whole WAN is cut, the robot is wiped, and the relays start.
Every disk and packet in the site is equal in both runs. Withholding the receipt lets dead relays stall a healthy robot's confirmation, and withholding readiness lets a cut-off site stop a healthy robot without a bound, which was K20. P5 forbids both.

Other robots cannot serve as witnesses, as the review proposed: a position names neither the priority, the targets nor the retention of a message, so it would stop robots that lack nothing until the WAN returns.
`TestWipedRobotOfAnIsolatedSiteIsNotReadyWithoutAMessageFromAFallback` is the expected failure.

## Model review

**The proof holds for a lone robot of a site that is then cut off.** It does not cover failing disks beside earlier releases, which ends with the upgrade. Its objection to other robots as witnesses applies to positions, and not to a stored summary.
The reviewing model did not write the argument, and ran nothing for it.

## Other devices as a store

This is an argument, and nothing was built for it. A summary names a sender's messages with their targets and remaining retention. Another robot could carry one from the fallback gateway to its own relay only in device messages:

- **Toward the device,** no message of wire format v1 has an audience or a retention. An offer could carry a summary only under a new reserved sender, which released robots would hand to their application.
- **Toward the relay,** a device sends only its own positions and claims. In the expected failure the message targets one robot, so the others have neither. Where they have one, it names no targets and no retention, and so would stop robots that lack nothing until the WAN returns.

So it needs a new device message in each direction. Even then a receipt could not wait for another robot's sync, which P5 forbids, so the bug would only become rarer.

## Model review of other devices as a store

**The conclusion holds, but two of its reasons do not.** Released robots are no obstacle, since a relay could send a summary only to devices that advertise support. And P5 allows a wait for the first of several robots, if it ends within 2 s.
A device still has no message in which to return a summary. The bounded wait must also release the receipt when no other robot answers, which leaves the lone robot of the first proof. So this would narrow the bug, and not fix it.
The reviewing model did not write the argument, and ran nothing for it.

## Failed attempt: a wiped robot waits for the other site

The prototype gave no peer age to a device that attached with a fallback and without positions, until its relay had loaded a feed of the other site. The expected failure then passed.
`TestWipedRobotIsReadyWhenTheRetentionOfAnUnreachableSiteEnds` failed: after a power cut without the WAN, a wiped robot that lacked nothing stayed stopped, which is K20. The relays have the same state in both runs, and know no retention that could bound the wait. It was undone.
A summary on other robots was not built: it needs two new device messages, and leaves the lone robot.

## Status

Fixed for failing disks with an upgraded neighbor or voter, and for fallback gateways whose site is reachable. Proved for an isolated site of which no other device used a fallback. Fixes left to try: none known within wire format v1.
