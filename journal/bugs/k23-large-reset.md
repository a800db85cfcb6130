# A feed with a million tombstones could not be copied (K23)

A [model review](../reviews/message-path.md) found it by reading.

**Cause.** A `Reset` carried all tombstones in one message. Above 16 MiB the sender closed the link at every attempt, so no restarted relay got that feed.

**Fix.** The tombstones of such a `Reset` precede it in `ResetPart` messages, which are produced as the link has room. The receiver keeps at most `max_message_memory` bytes of them.
A smaller `Reset` is unchanged. A relay of an earlier release rejects a part, so it stays without the feed as before, and never omits a gap notice.

**Not fixed.** Tombstones count toward no memory limit, and a `SafetySummary` is still one message.
While a site is cut off, only each origin's own limit bounds its feed, so the site can exceed its limit when the WAN returns. Each alternative in
the review either drops accepted messages or lets a cut-off site block publishes.

**Failed attempt.** A relay stopped taking the records of a remote feed at the limit. In the expected failure's scenario, memory then stayed bounded, with 199 of 400 messages delivered.
But a feed is ordered, so a `safety` message behind them was still pending 60 s after the WAN returned, while its robot was ready and fresh. Without the change it was complete.
The `Expire` records that would free the memory wait in the same position. What is left to try is to keep the relay's index and payload locations on disk. That was not attempted.
A limit at the origin was not built: it would refuse fleet-wide publishes because of one dead site, which P5 forbids, and the origins cannot see each other's backlogs.

**Tests.** `TestResetAboveTheMessageLimitArrivesWhole`, and the expected failure `TestFeedToACutOffSiteStaysWithinThatSitesMemory`.

**No limit can fix it.** Take two runs in which site a is cut off, and origin b publishes more than its equal share of a's memory, but less than half. In one, the other origins are idle; in the other, they are cut off from b too, and do the same.
Site b gets the same packets in both. Accepting in both exceeds the limit. Refusing in both lets a cut-off site block messages to healthy ones that a connected site would have allowed, which P5 forbids.
Once they are accepted, a relay that postpones or drops some delays healthy devices, as in the failed attempt. So only a relay that needs no memory for each message can keep both promises.

## Considered again, and not built

| Option | Why not |
|---|---|
| The origin keeps a cut-off site's last report, and refuses at what that site would allow a single origin | The expected failure would pass, but several origins together would still exceed the limit, which is the real case. |
| Credit for feeds: the origin accepts the message, but keeps it in the sender's backlog until the site grants room | It keeps P5, and a `safety` message of another sender passes. It needs grants that the site's gateways divide and revoke, and backlogs that can be archived. This is the design to try first. |

## Considered a third time: a share at the origin

Rule: an origin refuses a publish to a silent site once its feed there exceeds a share of that site's limit, so that the shares add up to the limit. The figures are computed, for 60 sites, 352 MiB, and 3 bytes a message.

| Share | Why not |
|---|---|
| Equal: 6 MiB, or 2 million messages | The documented workload retains 39 million: 72 h at 150 a second. If one site sends most of them to the fleet, any WAN cut would stop its publishes at once. |
| The use at the last report, and an equal share of the rest | While retention fills, a cut of 4 h stops them. A site that was never started has no report, and stops them for good at 2 million. The report must also survive a change of leader. |
| In proportion to the use | It fits that workload. But origins that are cut off at different times hold shares from different reports, so the target must store its grants and revoke them with acknowledgements. That is the credit above. |

The first two would cause an outage within the documented workload, to prevent one that needs 2.5 times as many messages.

## Status

The relay's index and the payload store's locations are now [in pages](../decisions/long-retention.md), and a backlog's missing payloads take no memory until their turn.
An old message of up to 16 KiB then takes about 3 bytes instead of 190, so the default limit is exceeded only beyond 100 million messages. That figure is computed: no test cuts a WAN for so long.
The cost is not zero, so the argument above still holds, and the expected failure stays, with the bytes of its small pages. Credit for feeds is what is left to try.
