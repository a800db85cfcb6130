# The HTTP API and its client

Figures are from an AMD EPYC with Go 1.26, shared with other work.

## Framework

Every robot links the gateway's server, so package initialization is paid 38,000 times. With `GODEBUG=inittrace=1`, huma
allocates 174 KB in 0.8 ms at start; VictoriaMetrics allocates 29 KB in 0.5 ms. Publish needs a raw body, a memory budget
before the first byte is read, and 409 with a success body, so huma would have served only the simple routes.

Chosen: `net/http` with one route table, which also rejects unknown parameters. A test generates `openapi.json` from that
table and the client's types with huma's schema registry, and fails when the embedded file differs. The binary does not link huma.

## Tokens

A signed token works on every gateway, in a site that is cut off too, with no table to replicate. A signature check takes
72 µs and a cached one 0.6 µs (`BenchmarkVerify`). Revocations travel in the rosters, and are checked on every request
instead of being cached with the token.

## Event streams

One event per peer would be 76,000 events for a fleet-wide message. Peers with the same new state share one event instead.
`BenchmarkPeerEvents` encodes a site of 633 members, all pending and then delivered in 10 random batches (three runs):

| Format | Time | Bytes |
|---|---|---|
| names | 124 to 127 µs | 22,829 |
| ranges | 100 to 104 µs | 6,812 |

That is under 0.2 µs per target, 1% of the budget of a delivery, so the encoder stays `encoding/json`. Random batches are
the worst case for ranges.

A first version sent heartbeats from a local timer only. A gateway that had lost its UDP links but not its HTTP clients then
kept a silent stream alive, and the client never failed over. The engine now ends such a watch with an error.

## A clearance must be fresh

A gateway that resumes after a pause finds old heartbeats in its socket, each saying clear and valid for a second. Their
age cannot be computed without comparing clocks. The server therefore discards a response that follows a gap of more than
500 ms, and starts a new watch. The cost: if the site's leader is more than 500 ms away, a watch never reports clear. The
single read still works. The client runs its own timer on `valid_for_ms`, which comment lines do not renew.

## Which requests may be sent twice

Hedging every request is wrong. A position update that sits in a paused gateway's socket can commit after a newer one, put a
robot back in its old zone, and clear the zone that it is really in. Only reads, publishes (by key), expiry, revocation,
zone declarations and positions with a `source_sequence` are hedged. For the others the client first finds a responsive
gateway with `/healthz`, and sends the request once.

One gap remains. If one copy of a publish is stuck in a paused gateway and another gets a 4xx, the client reports the
rejection as definite. The stuck copy can still commit if the cause goes away, for example if an empty selector gains a
member. A 429 or 507 is not treated as definite in that situation.

Requests use HTTP/1.1 and streams HTTP/2: a 4 MiB upload must not share a connection with a closure, and leaving an HTTP/1.1
stream closes its connection. This was chosen by reasoning and not measured.

## What the tests against a real fleet found

- `PUT .../voters` answered when the roster was committed, before the new voter had caught up. Stopping another gateway right
  after `gateways replace` then lost the quorum. The request now waits until the new set votes.
- A gateway that voted in two ledgers opened both on the same files, so a site with borrowed voters never started.
