# A backlog of 3,000 messages

## Problem

In `kestrel-saturation.yaml`, robots return from a pause of 20 s and count as healthy 2 s later. Their 3,300 messages of 1 KiB need 3.25 s of
the link, so the longest delay is at least 1.25 s, and the limit is 2 s. We had attributed every miss of that scenario to full machines.
A run with 60 small sites on half-idle machines missed too, by 2.3 s, and so did the simulator.

## Causes and changes

Two sites with 32 paused robots in all, at that message rate; simulated, seeds 8 to 12. The second row includes the first.

| Change | Longest healthy delay, ms |
|---|---|
| None | 3,469; 2,358; 2,331; 3,342; 3,617 |
| A leaf that has just resumed repeats a lost handshake request after 100 ms | 2,173; 2,358; 2,331; 2,146; 2,255 |
| A device fetches payloads as chunks until its next message is younger than 500 ms | 1,819; 1,843; 1,816; 1,752; 1,736 |

- The leaf took its own pause for an outage, and sent one request per 350 to 550 ms. After a loss, the next one went to a random relay, even one of another site.
  Only repetitions are exempt now. They cost no public-key operation, so a crowd that resumes still starts one handshake each.
- A message stopped being a backlog at an age of 5 s. The last quarter of the backlog then went as stream data, which stalls behind each loss
  ([catch-up.md](catch-up.md)), at 40 to 90% of the link's rate.

In one simulated run each, the longest healthy delay of other scenarios stayed: `catch-up.yaml` 1,816 and 1,838 ms, `faults.yaml` 1,165 and 1,152 ms,
`return-in-overload.yaml` 711 ms, `mass-return.yaml` 1,848 and 1,868 ms. The last one's longest closure rose from 183 to 310 ms, and its p99 from 107 to 109 ms.
