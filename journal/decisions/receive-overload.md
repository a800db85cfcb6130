# An overload that outlived its load

## Problem

`sizing-5000.yaml` gives three gateways more datagrams than their receive loops can handle. In two runs the site stopped within seconds, and had not
recovered 50 s after the last publish. The simulator passes that scenario, because computing takes no time there.

A temporary counter at the leader, with 12 s of load, showed the cycle. Idle, it received 6,800 datagrams/s on 3,350 links. In the collapse it received
13,000 to 29,000, kept only 1,200 to 2,600 links, and refused 2,200 to 5,500 handshakes a second. Polls rose to 11,800/s, and the ledger changed its leader three times.
The socket's 16 MiB hold seconds of such datagrams, which is longer than a link's lease and than the life of a handshake reply.

## Attempts

One run each, on the same 16 machines, with up to 18% steal on one of them. The outcome varies widely between runs.

| Design | Load | Closure p99 | Everything settled, after the load's end |
|---|---|---|---|
| None | 12 s | Never confirmed | 4% after 28 s |
| Search polls back off with each relay's own delay | 20 s; 12 s | 25.7 s; 1.6 s | 25 s; two messages never |
| That, and the endpoint drops overdue packets of leaves under the engine's lock | 12 s | 20.5 s | 18 s |
| That backoff, and the daemon empties the socket without the lock | 12 s | 5.0 s | 13 s |
| Only emptying the socket | 20 s | 3.3 s | 15 s |
| Emptying, and a backoff of twice the fastest relay's response time | 20 s | 1.5 s | 10 s |
| **Emptying, and a backoff of four times what that response time exceeds 100 ms by** | 60 s | Never confirmed | 95% after 45 s |

- Dropping under the lock failed. The receiver still ran the whole engine after every 512 datagrams, so it never reached the end of the queue, and dropped 80%.
- A backoff for each relay also slows the search when only one has failed. It failed one system test, and twice the fastest response time failed three.
  The final rule starts only when every relay takes more than 100 ms to answer.
- Probes and dials were not changed. While the links hold there are no dials, and probes were at most a quarter of what the leader sent.

## What remains

**The defect is only reduced.** In the last run, closures took 0.2 to 4.4 s for 22 s. Then, as the paused devices returned, the site fell behind by more than
the retention of 40 s and changed its leader twice. It did work off its backlog afterwards. A gateway reached 564 MiB, above the collector's
limit of 464 MiB, which is the next suspect.

No test in the repository reproduces the collapse, since that takes 16 machines or a simulator with a cost for each datagram. Unit tests cover the two rules.
A gateway's engine is one goroutine, and each device costs it polls even when idle: 5,700 a second for 3,350 links.
