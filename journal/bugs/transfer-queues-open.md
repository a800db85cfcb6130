# Queues without fairness or priority (delivery-05, 08 to 11; disks-11; clients-14; tcore-08; open)

Model testers showed each on real processes. The causes are from reading the code, and no fix was tried.

| ID | Seen | Cause | Expected failure |
|---|---|---|---|
| delivery-05 | A `safety` message took 2.3 s behind its sender's delta, and 0.8 s behind the whole payload | Nothing promotes an offer in the queue of `relay/payload_deltas.go` | `TestSafetyMessagePromotesTheDeltaOfItsSender` |
| delivery-11 | A returning robot's 12 deltas delayed those of healthy robots by 4.2 s | That queue serves all devices in order | `TestReturningRobotDelaysNoDeltaToAnotherRobot` |
| delivery-10 | A returning site's 12 deltas delayed a patch to another site by 5 s | All sites share the 500 KB/s of `transfer/pacing.go` | `TestReturningSiteDelaysNoDeltaToAnotherSite` |
| delivery-09 | Deltas of 60 MiB for six returning devices delayed a small one, and a `safety` message behind it, by 18 s | A gateway encodes one delta at a time, the oldest first | `TestSmallDeltaDoesNotWaitForTheEncodingOfLargeBulkOnes` |
| delivery-08 | At 100 Kbit/s, a delta of 1.6 MB took 540 s and 5.7 MB | An upload does not renew the delta's lifetime, so the whole payload follows after 2 minutes | `TestSlowDeviceKeepsItsDelta` |
| disks-11 | A backlog of 30 small messages waited over 20 s for another sender's large ones | The small ones are sent in the bulk class, and the large ones keep the normal class (`relay/cursor.go`) | `TestSmallBacklogDoesNotWaitForTheLargeMessagesOfAnotherSender` |
| clients-14 | With transfers of 40 senders, each zone state took 3 s to reach a C leaf | Transfers can take all 32 entries of its inbox | `TestZoneStateDoesNotWaitForTheTransfersOfManySenders` |
| tcore-08 | One of the origin's 3 gateways went from 1 Gbit/s to 10 Mbit/s during a patch of 4 MB. Healthy sites took 3.0 to 6.9 s in place of 0.33 s. | Probably `transfer/throttled.go`: a pull never leaves a source that sends 64 KiB in 250 ms, whatever it advertises | `TestSitesLeaveAThrottledGatewayOfTheOrigin` |
