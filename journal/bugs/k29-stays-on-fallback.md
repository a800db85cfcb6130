# A device stayed on another site's gateway after its ledger was back

Random simulations found it: seeds 29, 202, 1015 and 1077 delayed a burst of images by up to 1 s beyond P5.

**Cause.** While no relay is fresh, a device tries the next one, and excludes the previous one for 4 to 60 s. The exclusion outlasted
the outage, so a site with one gateway got its payloads over the WAN. The slower first boot now triggers that in every run.

**Fix.** The exclusions end as soon as the primary is fresh. Devices of earlier releases keep the old rule.

**Test.** `TestLocalRelayIsDialedAgainWhenTheLedgerIsBack`.

**Open.** Of the five seeds that `outages.md` lists, four now pass, but the generator has changed. Seed 3210857 misses by 0.5 s: a site's only gateway pauses just
after a burst of images, and its scanners fetch them over a shared WAN. `TestPauseOfTheOnlyGatewayAddsAtMostTwoSecondsToATransfer` is the expected failure.

Seed 202 later missed P5 by 0.4 s under a stricter rule for `bulk`, and passes again; no change was made for that. Of seeds 0 to 599, only 535 fails, for [another cause](sole-voter-late-after-restart.md).

In seed 1 of `only-gateway.yaml`, the six images cross the WAN to the borrowed voters at the same time, so the first is accepted after 0.95 s, when its gateway has paused.

Seed 7106617 had [another cause](next-leader-holds-successor.md).

## Attempts on `only-gateway.yaml`, none kept

Traces of seeds 1, 3 and 16 show no single cause. In seed 3, with the first variant below, the second image may take 2.55 s and takes 2.85 s:

| Until | Seconds after the publish |
|---|---|
| The gateway pauses, before a second voter has any whole image | 0.30 |
| A borrowed voter leads | 0.75 |
| The third voter has the image, and the publish is accepted | 1.12 |
| The last scanner has it. The first two images for three scanners are 3.1 MB, or 1.26 s of the WAN. | 2.75 |
| The sender has the receipt | 2.85 |

Without the fault that image takes 0.84 s, of which 0.68 s pass before its acceptance. The forced delay of 0.55 s has no time for that copy.
In seed 1, the scanners' links also shared the WAN unevenly, with delay windows of 20 and 100 KB.

| Variant | Seeds of 1 to 24 that miss | Largest miss |
|---|---|---|
| The present code | 15 | 1.10 s |
| The delay window of a link to another site's leaf may queue 12 KB more, up to 20 ms, so that small windows catch up | 15 | 0.68 s |
| The same with 24 KB, up to 60 ms | 16 | 0.63 s |
| The leader first copies a payload to only one borrowed voter | 17 | 1.22 s |
| That, and the first variant | 17 | 0.99 s |

The even shares shorten the worst case but remove no miss, and closures on that WAN would wait in the longer queue.

**Status:** open. Left to try: send a payload to devices before its publish is accepted, or across the WAN once for all devices. Both are new protocols.
