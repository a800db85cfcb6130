# One identity and one outcome for each call

The bugs are in [resends](../bugs/calls-resend-identity.md), [late copies](../bugs/calls-late-copies.md) and [outcomes](../bugs/calls-outcomes.md). The options were compared by reasoning, and none was measured.

## A ticket for a close, without a round trip

| Option | Verdict |
|---|---|
| Fetch one for each close | One more round trip in each closure's latency |
| Use the cached one, under the floor of all zone changes | A door that is idle during 16,384 changes of others gets a 410, and needs a second attempt |
| Refresh the cached one in the background | A goroutine in each client, and traffic from every idle door |
| **Use the cached one, and keep the index of each holder's last call** | A ticket that follows that call cannot belong to a forgotten copy. The same record has the last release and the last close. |

A close can still need a second attempt: after a recovery, after another process has released for its holder, after 16,384 cancellations in the site,
after calls for 8,192 other holders, versions or names, or if a shared client has cached an answer that was overtaken.

## A call without a ticket

| Option | Verdict |
|---|---|
| Require a ticket | It breaks every documented `curl` sender and door |
| Keep keys after the purge | It refuses the documented reuse of a key |
| Remember the nonce of an accepted publish | Built. It needs a call ID, and lasts for 16,384 such publishes, which a busy site makes before the purge. |
| Refuse changes for 3 s after a long pause of the gateway | Built. It needs no call ID and holds at any rate, but only for a delay in that gateway. It is a heuristic, and only refuses. |

## A proxy's own copies

| Option | Verdict |
|---|---|
| `proxy_next_upstream off` in the manual | It leaves every proxy with its defaults wrong, and ends failover for other clients |
| No rejection counts unless it is final | A mistyped token would be an unknown outcome, also without a proxy |
| Look for `Via` or `Server` | nginx adds no `Via`, and `Server` can be hidden |
| **An option in `Connection`, whose absence the gateway reports** | HTTP requires a proxy to remove it. A gateway of 0.4.0 reports nothing, so clients behave there as before. |

A proxy that is configured to pass `Connection` defeats this, and so does one that repeats a `POST`. The manual forbids both.
