# Scripted system tests and planted defects

## Problem

Scenario runs draw their faults at random and assert only the promises. A known kind of failure needs an exact schedule (cut the
power when the receipt arrives, flip a bit in record 50) and an exact result. `sim.Script` drives the same simulated fleet step by
step. Real processes were rejected for this: the cases span up to 11 minutes, and the whole package takes 20 s in virtual time.

## What the tests found

| Case | Finding | Change |
|---|---|---|
| A relay resumes after 11 minutes | It answered every queued handshake request, and exceeded a robot's rate limit by 17,684 B (P3) | One new reply per initiator in 50 ms |
| A follower's disk fails | Its child relay changed parent, but its pulls waited for two stall timeouts: 2,165 ms against a baseline of 95 ms (P5) | An idle pull follows a change of the best source. The worst of the 18 failover cases is now 1,060 ms. |
| A v2 device behind a v1 relay | It was refused for good, because the relay compared `min_format` with the link's format | The device's own format decides |
| A robot that advertises 50 kbit/s | The standby's share was 48 B/s, too little for keepalives, so its lease lapsed on 5 of 9 seeds | At least 512 B/s or 1/20 of the rate: 0 of 16 seeds |
| A robot that is killed every 20 s at 50 kbit/s | Up to four incomplete blocks of 32 KiB stayed in memory without a time limit. It received 1.34 to 1.44 times a payload of 512 KB, and in one run did not finish in 160 s. | An incomplete block goes to the log after 1 s |
| An expired certificate | The device reported "no relay is reachable" | It reports the rejection |

Not changed:

- A ring of three sites whose links each work in one direction carries nothing, because a tunnel runs over established links.
- A robot that is throttled to 50 kbit/s and whose relay restarts every 20 s receives duplicates: less than 1.25 times the
  payload on 15 of 16 seeds, and 1.27 times on the other.

Wrong expectations of mine: a small message that reached a paused robot's socket is handed over after it has expired, which is
correct; and an idle fleet sends 27% more once it has a feed, because digests are empty before.

`TestDiskAndMemoryStayFlat` measures a heap of 400 MB that is mostly simulated disks, so it finds retained payloads and log
entries, but not a leak of a few bytes per message.

## Planted defects

A build tag or a switch would put the defects into the source. An overlay keeps them in the test, and a replacement whose anchor is
gone fails the test, also with `-short`. Ten builds and their runs take 13 s on 16 cores, and 87 CPU-seconds.

The checker found all nine without a change. The restarted voter needs three different gateways in three roles, which the
scenario's random selection first gives on seed 8; seeds 1 to 7 pass with the defect. The test therefore tries 20 seeds.

## `SIGSTOP` is asynchronous

The end-to-end test failed once at 317e2c5: a robot confirmed a closure that was published just after its `SIGSTOP`. In a separate experiment with one thread in a write and `fsync` loop, another thread ran for up to 159 ms after `kill` returned (40 trials). That explains the failure, but the failed run's robot directory was not kept, so its store was not inspected. Tests now use `fleettest.PauseProcess`, which waits for every thread. The lab's `pause` fault, and thus `kernwick demo`, still return once the signal is sent.
