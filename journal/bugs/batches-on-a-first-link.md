# A device got no offer batches on the link through which it registered

**Found** by a model, in the stage traces of [six saturated sites](../measurements/fleet-by-site.md#six-saturated-sites). Devices that fell behind on a slow machine needed 400 to 900 ms from an offer to its sync, because they requested each payload by itself.

**Cause.** A device that has just started gets no batches, so that it can skip what its application has committed. The relay took "has just started" from a flag that the registration sets, and that lasts as long as the link.
A device that was paused returned on a new link and got batches. One that fell behind on its first link never did.

**Fix.** The exception covers only the messages that arrived before the Attach, and the later ones while the device still fetches those. It has no cost that was measured.

| | Before | After |
|---|---|---|
| Simulated, one seed: longest delay of robots that were throttled for 10 s, from 2 s after that | 478 ms | 243 ms |
| Real processes, one run each: longest delay while a machine lost 80% of its CPU time | 10.6 s | 9.6 s |

**Test.** `TestLaterBacklogOnTheFirstLinkOfAStartIsSentInBatches` in `internal/relay`.

**Still open:** a restarted device with an intact disk fetches its first backlog one payload at a time. Simulated, it is 1.1 s late 2 s after a return from 10 s, when a paused one has caught up.
