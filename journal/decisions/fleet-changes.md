# Changing a running fleet

## Certificate renewal

Expiry was checked only in the handshake, so a link could outlive its certificate forever, and nothing could issue a new one.

| Option | Why or why not |
|---|---|
| New key and certificate | The roster would hold two keys per member during the overlap, and a secret would travel to each device |
| Certificates sent over the links | No files to copy, but a new frame in wire format v1, and an expired device needs another channel anyway |
| Same key, later expiry, in a public file | Chosen. The overlap needs no state: each certificate is valid until its own expiry. |

Closing links at expiry has a trap. A peer knows only the certificate of the handshake, and `init` gives all the same expiry, so a
fleet that renewed in time would still lose every link in one second. A node therefore reopens its links after a renewal, one
relay per second, which keeps a leaf's standby and a leader's quorum. The check runs in `Flush` and has no timer, so it adds no wake-up.

## One name in two sites

Links are keyed by name, and each ledger checks names only against gossiped rosters. A fleet-wide registry of names would make
enrollment depend on the WAN. Instead each enrollment commits, reads every other ledger, and withdraws if it sees the name; of two
that overlap, at least one sees the other. A plain removal would not do, because a removed robot blocks its zones, so a
withdrawal also erases the name and class. Unreachable sites are skipped after 1.2 s. For the duplicates that this permits,
picking a winner would cut off a running device, perhaps the older one. So each stays valid in its own site and is rejected elsewhere.

## A clearance watch of a distant ledger

The gateway discarded any response that came more than 500 ms after the previous one or after the request, so with a longer round
trip it restarted the watch forever and sent nothing. It also never deducted the transit time from `valid_for_ms`. Now the first
response's delay is deducted from every response. Above 700 ms the remainder is too short for the next heartbeat, and the stream
says `ledger_distant`.

## Metrics

A latency histogram on the leader would jump at each election. The leader instead computes pending counts and the last minute's
quantiles from the ledger's own timestamps, so every gateway reports the same values. That visits every message, so only
`/metrics` asks for it, at most every 2 s per gateway.
