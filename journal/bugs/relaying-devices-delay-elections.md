# Relaying devices with a slow radio delayed elections (toverload-04)

A model tester found this in [the overload backoff](../decisions/overload-backoff.md), before its release.

**Symptom.** The site had five gateways, and scanners that relay and have 105 ms of jitter. When its leader was paused, closures to healthy robots took up to 2.8 s on real processes, against 0.8 s before that change.
Two throttled scanners gave 1.9 s.

**Cause.** A gateway took the late answers of any two relays for an overload of the site, and a relaying device took its own radio for one.
Their timeouts grew by 600 ms, and those for a new leader by two or four times that. Gateways also sent no alerts.

**Fix.** Between relays, only the answers from one gateway to another count. The same run then took 0.7 s.
A relaying device has no overload backoff any more, and still adds its own lateness to its timeouts.

**Test.** `TestSlowDevicesDelayNoOther` in `lab/sim`, whose case with a change of leader takes 2.4 s without the fix.
