# record5-6: robots cycle among relays that are cut off from the ledger

- **Found by:** a model tester who checked a record of requests against the promises.
- **Symptom:** with 5 of 11 relays cut off from the others, healthy robots got a safety message after 6 s. With 15 of 23, 8 or 9 of 40 robots lacked it after 40 s.
- **Cause:** a robot dialed no third relay while two answered. It only rotated, by one relay per timeout. That timeout doubles, and the exclusion of a former primary ended before the rotation had passed the stale relays. Also, the first answer on a link sets the usual age, so a relay that had been cut off for under 2.5 s counted as fresh.
- **Fix on the device:** while its primary is behind and no connected relay is fresh, it probes the site's other relays on a third link, least recently probed first (`uplink/probe.go`). A new link beside a stale primary is fresh only once its relay is 500 ms ahead of that primary.
- **Fix on the relay, for released robots:** a relay that is no gateway and has had no route for 500 ms closes the links on which it is only a standby, and ignores devices' handshakes for 4 s (`relayrole/partition.go`).
- **Cost:** while a ledger is down, a device makes one handshake with each relay of its site every 5 to 30 s, at most 3 a second, and fewer if relays answer slowly. A device that must connect to a cut-off relay during those 4 s gets that relay's stored messages later.
- **Tests:** `TestRobotsFindACurrentRelayAmongManyThatAreCutOff`, whose case with gateways needs the probe, and `TestRelayWithoutARouteBrieflyRefusesToBeAStandby`.

The slowest robot in simulations, on 4 seeds (last row: 8). In the last column, robots reach only one of 11 relays, and its cut of 5 s has just ended.

| Variant | 5 of 11 cut | 15 of 23 cut | Only relay returns |
|---|---|---|---|
| Before | 6.2 to 6.6 s | over 60 s | 0.1 s |
| The probe alone | 1.3 to 1.7 s | 1.8 to 2.1 s | |
| Former devices; the relay closes every device's link (not kept) | 1.4 to 1.5 s | 2.1 s | **3.5 to 7.8 s** |
| Former devices; the relay closes only standby links | 1.8 to 1.9 s | 2.1 s | 0.1 s |
| Both fixes | 1.6 to 1.8 s | 1.5 to 2.6 s | |

On real processes with 15 of 23 relays cut, in two rounds each, the slowest of 40 robots took 1.8 s, and 2.0 s with robots of either release.

## Status

[batch13-1](batch13-1-probe-omits-fallbacks.md) and [batch13-2](batch13-2-no-probe-after-restart.md) were gaps in this fix. Otherwise fixed, except in two cases. With very many stale relays, the handshake rate of [record5-5](record5-5-relay-search.md) still exceeds 2 s. Released robots still rotate slowly among cut-off *gateways*.
`TestRobotsLeaveManyCutOffRelaysWithinTwoSeconds` and `tools/bug-check/run.py record5-6` are the expected failures. With 4 of 9 gateways cut off, a robot of `0865a17` waited over 4 s in 4 of 4 runs, and upgraded ones at most 0.8 s.
Fixes left to try: the same refusal on a gateway that has no link to another. It was not built.

## Changed checks

The script's limit and fault are the same, but two changes of the product had outdated its set-up.

- A new robot without a position is parked, so none became ready. All scripts of `tools/bug-check` now enroll their robots with a zone.
- Devices rank [dedicated voters](../decisions/closure-stages.md) last, and `rank_relays` did not. The cut then missed some of the first four gateways of each robot, the delay was 1.5 to 1.8 s, and the bug seemed fixed.
  With the product's ranking, the delay is 4 s or more in 8 of 8 runs on a shared machine. The script now fails as a harness error unless each robot uses the gateway that it ranks first.
