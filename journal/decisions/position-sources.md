# Positions that lapse by source, and delayed requests

## Problem

Model reviews got a clear zone from spreadsheet positions that no feed had confirmed, from a dead feed's positions that another
feed renewed, and from a request with a 2 s `ttl` that had waited 8 s in a paused gateway. The site had one deadline, off by
default, which counted from the commit. Each position now has a source and a deadline. The hard part was when that deadline starts.

## Options

| Start of the `ttl` | Verdict |
|---|---|
| The feed's wall clock | Rejected: no decision of the ledger depends on wall clocks. |
| The source's previous commit | Rejected: the first report after a pause is always lapsed, and of two delayed requests the second counts as fresh. |
| A ledger time that the feed echoes | Safe against every delay. Built as `as_of`, but a plain request has to work too. |
| `TCP_INFO` of the socket | Rejected: Linux only, and a TLS handshake or another HTTP/2 frame resets it. |
| The gateway's own record of stalls | Built, for plain requests. |

The gateway notes the time every 50 ms. If the last four notes span more than 400 ms, a request is dated at the oldest. The gateway
then asks the leader for the ledger's time and subtracts the request's age, measured after the answer. Every later delay is thereby
on the ledger's clock. This costs one round trip to the leader and no commit.

## A late request is applied as lapsed

The first plan refused it with a 409. But a feed that echoes would then never get a new time, a fresh request just after a stall
would fail, and a refused "robot enters" would leave the old position valid. Applying it as lapsed blocks every zone, and the
response tells the feed what to send again.

Spreadsheet positions are lapsed from the start rather than after 10 s. Their age is unknown, and wiped voters would return to them.

A removed robot's position now lapses too and would block every zone for good, so removal got an explicit `off_site`.
