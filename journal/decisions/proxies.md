# Proxies between a client and its gateways

A model review of `a102d81a` found three faults with one cause: the client took "the server at this URL" for "one gateway".

| Fault | Effect |
|---|---|
| Any 200 with JSON counted | `zones release` and `tokens revoke` reported success on a proxy's page. A proxy's 4xx counted as a definite rejection. |
| One attempt for each URL | Behind one URL, `zones close` failed after 30 s when one gateway was paused |
| A `wait` is silent | nginx repeated a close three times, and then took every gateway out of service |

## Whose answer counts

| Option | Verdict |
|---|---|
| Check each body for its required fields | Several answers are `{}`, and each new route would need its own check |
| A constant response header | One check for all routes, but a cached "clear" has that header too |
| The gateway repeats a random ID of the attempt, under another header name | Chosen. It also stops caches, and servers that echo headers. |

Cost: the client no longer talks to a gateway of an earlier release, or through a proxy that strips unknown headers. The error says so.
A foreign 4xx leaves the outcome unknown, so the next change of that scope cancels first. I first overlooked that a proxy refuses the
cancellation of an oversized close as well, which blocked that holder for good. The client now rejects such a close unsent.

## Failover behind one URL

An address gets several *routes*, each with its own connections, until there are three. That suffices for a TCP balancer and for round robin.
A busy balancer selects as if at random, so 1 call in 27 has all attempts on the paused gateway. More routes would multiply the load on a
gateway that is only slow. The newest attempt is therefore aborted and repeated, with a doubling timeout, while the older ones continue.

`least_conn` was rejected by reasoning: a paused gateway without streams has the fewest connections, and attracts every attempt.
The documented configuration maps `Kernwick-Route` to one gateway, so failover is as direct as with a list, and nginx repeats none of the Go client's requests.

For other clients nginx supplies a call ID, and `max_fails=0` keeps gateways in service. The gateway cannot fill a `wait` with bytes, because the status code is the answer.

Streams required HTTP/2, which nginx does not offer by default. A route now falls back to HTTP/1.1 when the server declines it in ALPN or answers the
preface with something else. Falling back after any error was rejected, because a paused gateway would have caused it.

**Still open:** a proxy with nginx's defaults repeats a `PUT` or `DELETE` after a reset. If the second gateway refuses that copy without asking
the ledger (401, 429), the client takes the change as not made. Beyond 256 streams on a gateway, and behind a TCP balancer, a silent stream can take 4.5 s to move.

## Copies on a slow uplink

A client cannot tell a stopped gateway from a body that waits in a buffer, and copies lengthen that queue.

- **A large upload (CLIENTS-8).** "The gateway answers `/healthz`, so wait" was rejected: behind round robin another gateway answers, and 4 MiB would wait 32 s.
  The probe names the upload, and only a growing byte count is progress. If no gateway answers a probe, a copy is useless, so it waits too.
  Cost: with the other gateways 300 ms away, an upload above 128 KiB leaves a paused one up to about 350 ms later (computed, not measured).
- **A burst of `safety` messages (devices4-7).** They bypassed the congestion window in order to lend their priority, which a `safety` predecessor does not need.
  Obeying the window alone still sent 1,232,000 bytes for 800,000 in virtual time, because the window aims at the whole failover delay and such a message
  gets half. One with over 16 KiB ahead of it now gets all of it, and the burst stays under the test's 1,000,000 bytes. A single closure is unchanged.
  A burst that alternates priorities still bypasses the window.

## Changed checks

| Test | Change |
|---|---|
| Mock gateways of `client`, `cmd/kernwick` and the dashboard; the proxy of `TestLateAnswerWithTheLedgersTimeDoesNotReorderReports` | They pass `Kernwick-Answer-To`. Only the setup changed. |
| `TestUploadIsCopiedOnlyOnceItHasStalled`, `TestCallAfterASlowUploadStartsAtAnotherGateway` | Their mocks no longer take a `/healthz` request for an upload |
| `TestUploadBehindALargeBufferIsNotCopiedToEveryGateway`, `TestSafetyBurstOnASlowUplinkIsNotCopiedToEveryGateway` | Expected failures became regular tests, with the same limits |
| `publishAfterUnknownOutcome` | The first call's timeout is 900 ms instead of 1 s, at which its third attempt started in the same virtual instant |
| `TestGatewayIsNotTriedAgainBeforeItsRetryAfter` | Its failover delay is 1 h instead of 20 ms. Its one address now has three routes, and on a saturated machine a second one started before the first answer. Retries after a failure do not depend on that delay. |
