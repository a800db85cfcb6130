# A model review of tickets and positions

It read the ledger's tickets, floors, register and sender watch, their API, and the Go client's retries, and judged the holes that [tickets](../decisions/tickets.md) listed.

## Finds

Each test failed before its fix.

| Find | Effect | Fix | Test |
|---|---|---|---|
| A stated `ttl` left `positions_never_lapse` on | After the quick start, a robot that the feed had never named kept its position from the fleet file, and zones cleared without it | The report switches lapsing on, as in the last release. It counts as a change of the settings, so a delayed call on either side undoes nothing. | `TestStatedTTLSwitchesLapsingOnForTheSite` |
| Selectors saw only the union | `zone!=z1` omitted a robot that had left `z1`. A concurrent empty report hid a robot from `zone=z0`. The message was `complete` without it. | A message selects by any report. A merged entry keeps the zones on which its parts differ. | `TestSelectorMatchesEachZoneOfConcurrentReports` |
| A Go client's first `safety` publish had no ticket | A copy that a paused gateway held past the purge was accepted again | It fetches one, with the failover of an urgent call. That costs one round trip per client and site; `CloseZone` never pays it. | `TestCopyOfAPurgedPublishOfTheGoClientIsRefused` |
| The repetition after a 410 assumed a `history` of 1 s | A duplicate, only with a very short retention and history | No repetition once the call is as old as its retention | `TestPublishGetsNoNewTicketAfterItsRetention` |
| A gateway alone answered the removal of an unknown name | An enrollment with an unknown outcome made its key valid after the operator had removed it | Each site that could have the name commits the refusal first | `TestRemovalOfAnUnknownNameStopsItsDelayedEnrollment` |

## Not changed

- **A move between a person's check and the ticket.** The ledger cannot see when a person looked, and typing the command takes longer than the 3 s that the client allows for the ticket.
  A robot that moves after the check makes the statement false, whenever it arrives. Its next start or change of zone ends the immobilization. The failure model states the assumption.
- **A name that is removed in one site, while its enrollment in another is on its way.** The removal succeeds for the first site, and does not stop that enrollment. `SITE/NAME` does.

## The last release's programs

On the quick start's five processes, the shell door, sender and feed of that release's guide, and the three programs of its `client/example_test.go`, ran unchanged and without an error.
Its door controller is today's. It closed the zone and waited for the robots' application, of which none ran. That release's Go feed exits on any error, so a 412 after a cold start ends it.

## Changed checks

The review compared names and the doubtful bodies, and not every line of the deleted files.

| List | Verdict |
|---|---|
| [Tickets](../decisions/tickets.md) | Each replacement exists. The bound of 3 s before an immobilization's ticket stays weaker, as argued above. |
| [Position register](../decisions/position-register.md) | The test of selectors was weaker. It has its negated selectors, its unknown position and its snapshot again, and merged entries too. |
| [One rule set](../decisions/one-rule-set.md) | The deleted tests need a ledger or a relay of an earlier release. Those of general properties (replay against snapshot, the largest settings, recorded bytes, postponed expiry) survive under other names. |
| The same, `TestRostersAreReadFromAReleasedSnapshot` | It was the only direct test of `ReadStoredRosters`, which is still live. Restored as `TestRostersAreReadFromAStoredSnapshot`. |
| The same, golden snapshots | **Weaker.** The schema does not cover a snapshot's hand-written frames, and a round trip passes if writer and reader change together. A release must record one, since the next may open it in place. |
| `TestGuidesStayShort` | Looser in sum, 9,200 words where the same three parts had 8,000, by the manual's new budgets. Each part now has its own limit, and so has `docs/concepts`. |
| `checkMetrics` ignores `HELP` lines | As strict. Their text is a constant of the metric's name, so only a sample can leak a robot's or a sender's name. |

This review changed three tests:

| Test | Change |
|---|---|
| `TestStatedTTLHoldsWhereOtherPositionsNeverLapse` | Its assertions remain in `TestReportFromBeforeTheSettingKeepsItsTTLButSwitchesNoLapsingOn` |
| `TestClosureNeverWaitsForATicket` | Is `TestOnlyTheFirstSafetyPublishWaitsForATicket`. `CloseZone`, and a `safety` publish whose ticket is an hour old, still wait for none. |
| `TestCopyOfAPurgedPublishOfTheGoClientIsRefused` | Publishes with `safety`. `TestConcurrentPublishesShareOneRecentTicket` covers the ticket of other priorities. |
