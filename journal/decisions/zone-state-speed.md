# The speed of zone state

Figures are from the simulator unless stated: one run each, of the first 12 s of a scenario. "Clearance" is p50 / p99 in ms.

## A new closure

A door needs every robot that could enter. The ledger sent a change at once only to the robots in the zone, and to the others with
a broadcast every 120 ms, which relays spread over another 130 ms. The door waited for that coordination, not for any machine.

`zones-no-faults.yaml` starts 25 closed periods a second. Syncs, datagrams and bytes are those of all 633 nodes, in thousands and MB.

| Design | Clearance | Syncs | Datagrams | Bytes |
|---|---|---|---|---|
| Before | 145 / 302 | 104 | 968 | 550 |
| A new closure requires every robot at once. A further holder without a payload publishes nothing. | 85 / 148 | 139 | 1,102 | 607 |
| That, at most every 20 ms | 84 / 139 | 164 | 1,208 | 598 |
| At once, and the relay does not hold it at busy devices | 51 / 116 | 211 | 1,468 | 582 |
| No hold, at most every 40 ms (chosen) | 58 / 117 | 176 | 1,240 | 566 |
| No hold, at most every 60 ms | 64 / 132 | 148 | 1,104 | 552 |

The relay's hold and the ledger's spacing both trade latency for syncs. The spacing is the better of the two: it knows which messages
replace one another, and it costs a site with one door nothing. The price at this rate is 16 more syncs a second for each robot,
28% more datagrams and 3% more bytes. With 7.5% of the robots off, clearance is 58 / 130.

## With lookahead

A robot lists two zones on average, so a door awaits 50 robots of 375. The floor is one closure's round trip and sync plus the commit of the
clear period: 53 / 59 at 8 closes a second.

| Who gets a new closure first | Clearance | Syncs |
|---|---|---|
| The robots that list the zone | 60 / 188 | 109 |
| Also those that list a neighboring zone (chosen) | 60 / 128 | 130 |
| The same, but relays may delay the neighbors | 61 / 135 | 116 |
| The second, but a release waits for the broadcast | 60 / 122 | 114 |

The next report adds a few robots to each zone, and each of those blocks until it confirms. That was the tail of the first row.
The ledger has no map, so two zones are neighbors if some robot lists both. The last row would keep the robots in a reopened zone
standing for up to 250 ms longer, so I left it.

All four rows include a delay that I found only afterwards. Once the leader served no devices, it asked for the proof of its clock only when
the first clear result was ready, which added 22 ms to each clearance. That proof has since been replaced. Clearance is now 50 / 116 with
seed 11, and 51 / 90 over its first 8 s, so **the target of 80 ms for p99 is missed**.

| Stage of a first closure, in those 8 s | p50 | p90 | p99 |
|---|---|---|---|
| The close is acknowledged | 3 | 4 | 4 |
| The median robot that lists the zone has synced it | 30 | 38 | 43 |
| The last one has | 37 | 47 | 103 |
| From then until the door has the answer | 25 | 35 | 52 |

Without the patch, the median robot takes 26 / 29 / 35 ms and the last stage 19 / 28 / 46. The late robots that I traced had been added to the zone
by a report just after the close. Such a robot can also take a first clear answer back for some tens of milliseconds.
The earlier report already proves that it cannot enter without the closure, and `lab/doormodel` covers that. Keeping its waiver would remove
both effects, but changes the rule that every robot positioned in a zone confirms.

With the faults of `site-zones.yaml`, clearance is 248 / 3,064 over 20 s, and misses the 100 ms for p50. Paused robots alone give 48 / 3,051, and throttled ones
alone 56 / 992. Nine robots are throttled to 256 Kbit/s, and seven of ten zones list one of them. Messages to a zone select every robot that lists it,
so such a robot is offered about 185 Kbit/s of updates, and a state waits behind those.

## Large states

In `zones-payloads.yaml` the state grows to 18 KB, and each change sent all of it to 375 robots. These runs are complete, with a tick of 1 ms.

| Design | Clearance | Violations of P5 | MB |
|---|---|---|---|
| Before | 302 / 3,072 | 33 | 1,709 |
| Whole states, paced by their sum to 100 Mbit/s: what released robots and C leaves get | 312 / 1,217 | 0 | 975 |
| Deltas | 69 / 544 | 0 | 361 |
| Deltas, and a state above 16 KiB travels with its record, so that the relay has it in time | 68 / 116 | 0 | 201 |

| Option | Verdict |
|---|---|
| A state without the list of payloads | A released robot deletes the payloads that its last state does not list |
| Shorter references | Still the whole list for each change |
| A delta between two states, as an encoding of the link | Chosen. The ledger, the digests and the receipts stay as they are, and a wrong delta fails the digest. |

My first delta referred to a retained message, and a state above the inline limit was fetched. On a link of 1 Mbit/s that was worse than no delta:
a base expired, the robot fetched whole states, and the ledger, which counted on deltas, no longer paced. One door waited 2 s. Now the session keeps the
bytes of its base, and the first state comes inside its offer whatever its size. `lab/sim/testdata/large-zone-state.yaml` went from a p99 of 344 ms to 54.
The last two rows above are of the first form.

## Real processes

`8408455b` and `33e9e1ed` ran alternately on 32 cores, with seed 21, for 10 s (24 s with payloads). The newer one also has every other change
between them, and the older one ignores a `lookahead`. Steal was up to 30% in the first round, up to 13% in the second, and under 1% in the third.

| Clearance in the three rounds | Before | After | Target |
|---|---|---|---|
| `zones-no-faults.yaml` | 216 / 499, 166 / 361, 168 / 334 | 155 / 439, 111 / 296, 81 / 181 | 85 / 170: p50 met only without steal, p99 missed |
| `zones-lookahead.yaml` | 308 / 753, 189 / 425, 162 / 342 | 87 / 260, 74 / 154, 67 / 109 | 50 / 80: missed |
| `zones-payloads.yaml` | 305 / 1,152, 291 / 1,072, 281 / 1,096 | 77 / 194, 71 / 194, 68 / 131 | p99 350: met |

No run of the newer build had a violation. In the third round of `zones-no-faults.yaml`, the devices used 62 s of CPU in place of 48.
I did not trace the stages on real processes, so the 20 to 60 ms that they add to the simulator are not attributed.

Against `a102d81a`, `461b6dc5` ran 25 s with the new seeds 3301 to 3303, alternately, with steal below 5% and no violation:

| Scenario | Clearance p50 / p99 before, ms | After | Gateway CPU, s | Device CPU, s |
|---|---|---|---|---|
| `zones-no-faults.yaml` | 157 to 171 / 332 to 346 | 83 to 90 / 197 to 210 | 94 to 97; 81 to 83 | 111 to 121; **157 to 158** |
| `site-zones.yaml` | 1,243 to 1,313 / 3,085 to 3,091 | 315 to 630 / 3,077 | 101 to 111; 80 to 85 | 111 to 127; 112 to 127 |

So the faster door costs the devices about a third more CPU time.

## Robots that report their own positions

1,900 robots report once a second, 60 of them run, and 100 doors use 200 zones. These are real processes on a shared machine, one run of 14 s each.
No run had a flicker. Cores are those of the leader and a follower.

| Build | Cores | Of that, evaluating clearances | Wait at the door, p50 |
|---|---|---|---|
| Before, without suspensions | 1.23, 0.42 | 0.62 | 164 ms |
| A command invalidates only its zones, a renewal none, and an answer needs no scan for lapsed robots | 1.09, 0.42 | 0.23 | 48 ms |
| Refusers are looked up once for each evaluation, and reports within 10 ms share a round | 0.73, 0.39 | 0.15 | 74 ms |
| The same positions in one batch a second | 0.33, 0.13 | | 47 ms |

The second row gained little in all, because the leader spent the freed time on more rounds of consensus. **The target of a tenth of a core is missed:**
single reports cost the leader 0.40 cores more than a batch, and a follower 0.26. Serving 633 HTTP requests a second takes each gateway about 0.2
of that, so the target needs a cheaper transport than one request for each report.

## Changed checks

| Check | Change |
|---|---|
| The tests of pacing in `lab/systemtest`, with the expected failure ZONES-13 | Their robot now refuses deltas, so they still test whole states. A new one requires a robot with deltas to stay current at 64 Kbit/s. |
| The invariant that a clearance changes only with an invalidation | Stricter: it holds for each zone |
| The tests of the export's fields | `Awaited`, `PacedUntil` and `HasStateDeltas` are not exported. They only pace publications. |
