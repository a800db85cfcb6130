# batch13-1: robots never reach a current fallback gateway

- **Found by:** a model tester of the fix of [record5-6](record5-6-cut-off-relays.md).
- **Symptom:** a site's only gateway and its 4 relays lost the WAN, and its robots did not. The borrowed voters kept the ledger running, but robots got no safety message until the fault ended.
- **Cause:** the probe omitted fallbacks. The rotation did not reach one either, because a former primary became dialable again first.
- **Fix:** the probe includes the fallbacks, after the site's relays. Their handshake may take 450 ms longer.
- **Result:** on real processes the longest delay is 5.6 s, in one run. In simulations, the last robot moves 4.7 and 7.0 s after the cut. A probe that precedes the election finds the fallback stale, and is repeated only after 5 s.
- **Failed attempt:** repeating a fallback's probe after half the rotation timeout gave 4.4 and 4.6 s in the same simulations. That is still too slow, and adds handshakes to every outage of a ledger, so it was not kept.
- **Cost:** while a ledger is down, a device also makes one handshake with each fallback every 5 to 30 s.
- **Tests:** `TestRobotsFindAFallbackWhenEveryRelayOfTheirSiteIsCutOff` times out after 60 s without the fix. `TestRobotsFindAFallbackWithinTwoSecondsOfAnElection` is an expected failure.

## Status

The stall is fixed, but not for released robots. The attempt on the remaining delay failed.
`tools/bug-check/run.py batch13-1` is the expected failure for robots and relaying scanners of `0865a17`: a robot lacked the message after 12 s in 4 of 4 runs.
With the same robots and upgraded scanners, it arrived 2.9 to 4.9 s after its acceptance in 5 runs, probably because those scanners refuse to be a standby.
Fixes left to try: keep a stale fallback connected as the standby while the site's relays are stale too.
