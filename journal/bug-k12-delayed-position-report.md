# K12: a position report that is delayed before the gateway looks fresh (open)

- **Found by:** a model review of the [position sources](position-sources.md).
- **Symptom:** a report without `as_of` waits in a proxy for longer than its `ttl`, and is then valid for the whole `ttl`.
- **Cause:** the request has no time, so the `ttl` counts from its arrival.
- **Why the gateway cannot fix it:** in one history a feed measures and sends at T, and a proxy holds the request for a minute. In the other the feed is silent for a minute, and then measures the same positions and sends them. The gateway receives the same bytes at the same time. Lapsing both would stall every site whose feed sends no `as_of`, and the first request of every feed.
- **What is covered:** a feed with `as_of`; a second copy of a call, [also after its eviction](bug-zones-1-delayed-close.md); a report that a newer `source_sequence` has overtaken.
- **Not built:** the time in a call ID could show a delay relative to the source's fastest request. A step of the feed's clock, or two machines with one source, would then lapse valid positions.
- **Test:** `TestPositionReportThatAProxyDelaysBeyondItsTTLHasLapsed` is an expected failure. `tools/zone-check` no longer allows 0.4 s for such a delay.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The two histories are equal, but this is no proof.** Lapsing both breaks no promise: it is a change of protocol, whose cost is that feeds must send `as_of`.
The first request is no obstacle, since an empty batch returns a `ledger_time`.

- **Go client and `members move`:** if `AsOf` is empty, let `ReportPositions` in `client/fleet.go` get a `ledger_time` first, and send that. It covers every delay after the call. Cost: one round trip.
- **Other feeds:** a site setting under which a report without `as_of` is stored as lapsed (`ledger/positions.go`, `settings.go`), on by default for new fleets. Cost: an upgrade step for each feed.
