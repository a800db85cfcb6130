# A device stayed on another site's gateway after its ledger was back

Random simulations found it: seeds 29, 202, 1015 and 1077 delayed a burst of images by up to 1 s beyond P5.

**Cause.** While no relay is fresh, a device tries the next one, and excludes the previous one for 4 to 60 s. The exclusion outlasted
the outage, so a site with one gateway got its payloads over the WAN. The slower first boot now triggers that in every run.

**Fix.** The exclusions end as soon as the primary is fresh. Devices of earlier releases keep the old rule.

**Test.** `TestLocalRelayIsDialedAgainWhenTheLedgerIsBack`.

**Open.** Of the five seeds that `outages.md` lists, four now pass, but the generator has changed. Seed 3210857 misses by 0.5 s: a site's only gateway pauses just
after a burst of images, and its scanners fetch them over a shared WAN. `TestPauseOfTheOnlyGatewayAddsAtMostTwoSecondsToATransfer` is the expected failure.

Seed 202 later missed P5 by 0.4 s under a stricter rule for `bulk`, and passes again; no change was made for that. Of seeds 0 to 599, only 535 fails, for [another cause](bug-sole-voter-late-after-restart.md).

In seed 1 of `only-gateway.yaml`, the six images cross the WAN to the borrowed voters at the same time, so the first is accepted after 0.95 s, when its gateway has paused. No fix was tried.

Seed 7106617 had [another cause](bug-next-leader-holds-successor.md).
