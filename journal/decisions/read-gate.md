# One gate for a leader's long reads

**Problem.** Nothing bounded the reads that one turn of a leader served. 900 replays of a sender's stream, 625 member reports, or 500 publishes with selectors
of 59 KiB kept closures waiting for 3 to 19 s, and caused elections ([limits-02, 08, 09](../bugs/limits-unbounded-reads.md)).
The only gate stood before the lock of the leader's own API. Calls over a link passed it, and so did the pages of a stream.

**Decision.** `readgate.Gate` belongs to one period of leadership. It runs one read in a turn, and then pauses for as long as that turn took, so long reads get at most
half of the thread, and each step of a closure waits for at most one of them. Time paces only soft state here: no replicated result depends on it.

- A listing enters after its linearizable read, so any number share one round of heartbeats.
- Each type of operation has a queue, and the queues alternate. A flood of reports delays a member list by one report.
- A page of a stream enters only if the stream has over 32 statuses to send. A stream that is current never waits behind replays.
- A request that has waited 2.5 s gets a 429. After 5 s, its caller would get a 503 that blames the quorum.
- A publish with over 4 KiB of selectors enters before it is parsed. Those with `safety` have their own queue, and get no 429 there.
- A listing of at most 128 members or targets [does not enter](../bugs/read-gate-scope.md), since a turn takes about 1 ms.

| Option | Verdict |
|---|---|
| A limit on listings in flight, in the router | Not built. Each would hold its slot for a round of heartbeats, which is 40 ms with borrowed voters. |
| A budget in visited items | Not built. Every query would have to count its work, and a new one that does not would pass freely. |
| For selectors, a cache that is bounded in bytes, and the gate only for uncached ones | The script of limits-09 still failed: 2.66 s, with an election. An accepted publish is expensive even when its selector is cached. |
| That cache, and the gate for every long selector | Chosen: 0.49 and 0.22 s in two runs |
| An own parser of selectors | Not built. The library takes 5 ms for 4,000 names, and selecting them 0.16 ms. |

## Streams

A leader asked `IsCallerBacklogged` only for its own links, so a slow HTTP reader let 1,024 pages queue in its gateway.
That gateway now reports a full page in its queue: directly to a leader in its own process, and by the messages Pause and Resume to another.
A leader of 0.4.0 would close the link for those, so a page states `CanPause`. Without it, the stream is issued again after 8,192 queued statuses.

Doing only the latter needs no new message, but each repetition starts at the oldest pending message, so the work grows with the square of their count.

**What remains.** A health query is not a listing, and bypasses the gate. A `safety` publish lends no priority there to a predecessor with a long selector.
