# K12: a position report that is delayed before the gateway looks fresh (open)

- **Found by:** a model review of the [position sources](../decisions/position-sources.md).
- **Symptom:** a report without `as_of` waits in a proxy for longer than its `ttl`, and is then valid for the whole `ttl`.
- **Cause:** the request has no time, so the `ttl` counts from its arrival.
- **Why the gateway cannot fix it:** in one history a feed measures and sends at T, and a proxy holds the request for a minute. In the other the feed is silent for a minute, and then measures the same positions and sends them. The gateway receives the same bytes at the same time. Lapsing both would stall every site whose feed sends no `as_of`.
- **Fix, partial:** without `AsOf`, the Go client, and so `members move`, first reads the ledger's time with an empty batch of the source `kernwick.clock`. It deducts the duration of that request, and sends the result.
  A late answer dated a report before its predecessor, which lapsed the position, so an [unusually slow](batch2-4-slow-feed.md) reading is repeated twice at most. Cost: a round trip for each reading.
- **What is covered:** the Go client; a feed with `as_of`; a second copy of a call, [also after its eviction](zones-1-delayed-close.md); a report that a newer `source_sequence` has overtaken.
- **Not built:** the time in a call ID could show a delay relative to the source's fastest request. A step of the feed's clock, or two machines with one source, would then lapse valid positions.
- **Test:** `TestPositionReportThatAProxyDelaysBeyondItsTTLHasLapsed` is an expected failure. `tools/zone-check` no longer allows 0.4 s for such a delay.
  `TestDelayedReportOfTheGoClientHasLapsed` covers the fix.

**Failed attempt.** The gateway refused a report with positions and no `as_of` as a 422, which is the only answer that is right in both histories.
`tools/zone-check` (seed 1, 60 s), whose feeds follow the released manuals, then never saw a clear zone, and `site_recovers` failed in 6 of 6 cases. The first release has no `as_of`, so an upgrade
would block every zone of a site until each of its feeds is rewritten. It was undone. A later version of the API could require the field.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The histories are equal, and the failed attempt shows that refusing both stalls the sites of released feeds.** That does not cover a site whose feeds all send `as_of`.
It proposed to require the field from each source that has once sent it, or in each new fleet.

## A source that has sent `as_of`

A feed that echoes the last `ledger_time` has none for its first report. If that report was delayed past later ones, it replaced their positions, and the feed's heartbeats renewed the wrong ones.

- **Fix:** under the revised rules, a source's request without `as_of` counts as arbitrarily old once that source has sent a `ledger_time`. It renews nothing, and lapses each position that it changes. The answer has `as_of_missing`.
- **Rejected:** a 422, since such a feed would never get its first `ledger_time`; ending the requirement after some seconds of reports without the field, since a restarted feed behind a slow proxy sends just those;
  counting the Go client's estimates, since that client never omits the field, and one `members move` would change the rules for its token.
- **Regression:** the first version dated such a request in the unknown past, so a delayed earlier report with `as_of` replaced it and cleared a zone. A rerun of a model tester's script showed that.
  The request now keeps its time for the order (`TestDelayedReportWithAsOfCannotUndoANewerOneWithout`).
- **Cost:** after a feed's restart, the robots that have moved block until its second report. A feed that stops sending `as_of` needs another `source`.
- **Tests:** `TestDelayedFirstReportOfAFeedWithAsOfClearsNoZone`, `TestReportWithoutAsOfRenewsNothingOfAFeedThatHasSentIt`, `TestSourceThatHasSentAsOfGetsNoValidPositionWithoutIt`.

Requiring it in each new fleet is the failed attempt above: `tools/zone-check` creates a new fleet, and runs feeds that follow the released manuals.

## Model review of the final argument

**The proof holds for a request without any time.** Refusing it breaks the released feeds, as the attempt shows, and no promise of the brief. Operators who know that all their feeds send `as_of` could accept that.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for a source that has sent `as_of`, while the ledger remembers it. Proved for one that never has. Fixes left to try: a setting that requires the field of every source, which would also cover a new source's first report.
