# Robots keep moving through outages and restarts

Times are simulated unless stated. [Permits](permits.md#radio-outages) has the earlier attempts.

## Where the time went

| Phase | Before | Cause |
|---|---|---|
| Staleness when an outage begins | Up to 0.85 s | A poll every 580 ms, and a relay's age of up to 250 ms |
| Until the next packet | Up to 200 ms | The polls backed off, so only the link's probes remained |
| A new link | 45 ms | The relay's lease runs from its last *acknowledged* packet, which is up to 1.16 s old on an idle link. An outage of 1.2 s mostly ends that link. |
| The first age on it | 50 to 300 ms | It needs a confirmation of the ledger that follows a poll, and a second poll |
| The end of a suspension | Up to 500 ms more | See below |

## Changes

- **A robot polls by its staleness,** at 29% of its limit. From 60% it repeats an unanswered poll every 40 ms, to its primary only, until the link lapses. A late answer spaces the polls by its round trip.
  Only a device with a zone state has a limit. By calculation, it polls about a sixth more often when it is idle.
- **A relay answers the first poll of a session again** as soon as it has an age, and asks the leader for a confirmation at once, at most every 20 ms. The age still counts from a poll that preceded the confirmation.
  Robots of 0.1.0 ignore the second answer, and the C leaf takes the later time.
- **A returning robot is reported at once.** An urgent report waited while any sighting was unreported, which was meant for reports that fail. A sighting during a report's round trip had the same effect, until the next period.
  From the handshake to the lease, 12 returns took 45 to 690 ms before, and 60 to 110 ms after.
- **If another site's gateway answers first,** the leaf repeats its other dials at once. Without that, the same returns took up to 830 ms.

Passing the request for a confirmation up a tree of relays was built and removed: with it a search for fallbacks exceeded its limit (9.3 s instead of 7.1), for a reason that was not traced. The 12 returns above had it.
Behind a relay that is no gateway, a first age therefore waits for the regular polls.

Not built: an acknowledgement for each status would keep the relay's link through 1.3 s, for half more datagrams on idle links. Anchors that outlast a link would help only at the same relay, and no suspended robot.

## Results

24 robots with a limit of 2 s and a round trip of 20 ms. The time is from the end of the outage until a new lease.

| Outage | Stopped | Median | Longest |
|---|---|---|---|
| 1.2 s | 0 | 65 ms | 125 ms; 155 ms on an earlier build |
| 1.5 s | 10 | 105 ms | 130 ms |
| 1.8 s | 24 | 110 ms | 375 ms |
| 8 s, suspended | 24 | 375 ms | 540 ms |

On real processes and a shared machine, `505b35e0` stopped 3 and 2 of 24 robots in two outages of 1.2 s, and 16 in one of 1.5 s. With the first two changes it was 0, 0 and 5.

A `zones_only` robot that returns in front of 300 `safety` messages may move after 145 to 815 ms (20 returns), against up to 1.07 s with only the first two changes. An absence of 2 h was not run.

**What stands in the way** after more than 1.5 s: the leaf's own links have lapsed, and it sends 3 requests a second, so that a crowd cannot keep a slow relay from answering.

## A planned stop

A gateway that stops first transfers each of its ledgers, to a local voter that has run for 3 s if there is one, and stays until it knows the successor, for at most 400 ms.
Its devices and streams move when it closes their links, and those devices get their first age as above.

Nine rolling restarts on real processes had no lapse of a clear zone, but `505b35e0` had none in its run either. So this shows no gain: the lapses of 0.3 to 0.49 s were rare, and seen only beside other load.

## The loss of a leader

The election waited for 300 ms of silence and up to 25 ms of random stagger. Between gateways of one site these are now 250 and 6 ms. A burst of loss in the random simulations lasts up to 200 ms,
and a gateway that runs late still extends the timeout.

| `leader-loss.yaml` with 110 devices for 24 s: longest closure less the median | Seed 1 | Seed 2 |
|---|---|---|
| Before | 366 ms | 367 ms |
| After | 283 ms | 286 ms |

One run with all 633 processes for 26 s, on a machine that other work kept at 90% load, had a longest closure of 462 ms and a median of 71 ms. A client leaves a paused gateway after 275 ms, so a shorter timeout would gain little.

## Found on the way

Other timing made `TestCopyThatRegistersWithANewLeaderConfirmsNothing` fail, with 19 of 100 delays. A new leader took 500 ms without a report for the silence of the original, although two reports of a running start
can be 1.08 s apart. It now waits 1.15 s, and all 100 pass. After a cold start the 500 ms remain: the longer wait made a restarted gateway miss P5 in 1 of 200 random runs.
