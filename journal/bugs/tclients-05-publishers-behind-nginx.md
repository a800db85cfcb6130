# Publishers behind nginx delay closures (tclients-05, open)

A model tester showed this in 3 of 3 runs. Two controls without nginx held.

**Reproduction.**

1. On 3 cores, start one site with 3 gateways and a robot with `--discard`.
2. Put nginx in front of them, with TLS, a worker for each core and [the manual's configuration](../../docs/reference/proxy.md).
3. For 25 s, let nine Go `Publisher`s with default settings submit small `normal` messages through nginx as fast as they can.
4. Meanwhile, run `kernwick zones close` through nginx, with pauses of 0.5 s.

**Symptom.** The slowest closure took 2.1 to 4.6 s, against 0.8 s without nginx, and the throughput was a tenth. With one nginx worker it took 13.5 s, and 6.4 s with four `Publisher`s.

**Probable cause.** nginx needs an upstream TLS connection for each of a `Publisher`'s 256 multiplexed publishes, and an aborted or hedged copy discards it. It logged 3,392 handshake timeouts.

**Tried.** With `keepalive 4096` in place of 64, a closure still took 3.3 s.

**Test.** None. The delay needs exhausted processors, so a check would depend on the machine, and the cause is not certain enough to count.
