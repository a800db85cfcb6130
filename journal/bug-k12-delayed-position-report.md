# K12: a position report that is delayed before the gateway looks fresh (open)

- **Found by:** a model review of the [position sources](position-sources.md).
- **Symptom:** a report without `as_of` waits in a proxy for longer than its `ttl`, and is then valid for the whole `ttl`.
- **Cause:** the request has no time, so the `ttl` counts from its arrival.
- **Why the gateway cannot fix it:** in one history a feed measures and sends at T, and a proxy holds the request for a minute. In the other the feed is silent for a minute, and then measures the same positions and sends them. The gateway receives the same bytes at the same time. Lapsing both would stall every site whose feed sends no `as_of`.
- **Fix, partial:** without `AsOf`, the Go client, and so `members move`, first reads the ledger's time with an empty batch of the source `kernwick.clock`. It deducts the duration of that request, and sends the result.
  A late answer dated a report before its predecessor, which lapsed the position, so an [unusually slow](bug-batch2-4-slow-feed.md) reading is repeated twice at most. Cost: a round trip for each reading.
- **What is covered:** the Go client; a feed with `as_of`; a second copy of a call, [also after its eviction](bug-zones-1-delayed-close.md); a report that a newer `source_sequence` has overtaken.
- **Not built:** the time in a call ID could show a delay relative to the source's fastest request. A step of the feed's clock, or two machines with one source, would then lapse valid positions.
- **Test:** `TestPositionReportThatAProxyDelaysBeyondItsTTLHasLapsed` is an expected failure. `tools/zone-check` no longer allows 0.4 s for such a delay.
  `TestDelayedReportOfTheGoClientHasLapsed` covers the fix.

**Failed attempt.** The gateway refused a report with positions and no `as_of` as a 422, which is the only answer that is right in both histories.
`tools/zone-check` (seed 1, 60 s), whose feeds follow the released manuals, then never saw a clear zone, and `site_recovers` failed in 6 of 6 cases. The first release has no `as_of`, so an upgrade
would block every zone of a site until each of its feeds is rewritten. It was undone. A later version of the API could require the field.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The histories are equal, and the failed attempt shows that refusing both stalls the sites of released feeds.** That does not cover a site whose feeds all send `as_of`.
Requiring it from each source that has once sent it, or in each new fleet, is left to try.
