# random-4: a duplicate is detected late (fixed)

- **Found by:** `kernwick lab sim --random` at `8d02c9a2`, seeds 9500345 and 9502669. 10,000 runs before the held registrations had no such case.
- **Symptom:** `zone unconfirmed_robot`. A zone was clear 4.1 to 5.1 s after a copy of a robot had started beside it, when the checker expects the duplicate to block every zone.
- **What held:** without that one rule, both seeds pass. In both traces the key was never granted to a copy, and no copy got its incarnation before the duplicate was committed. So no copy had a lease, and none of its claims counted.

The detection takes 2 to 3 s from the last committed registration: `OverlapTimeout`, and up to two report intervals. The checker's 4 s leave about 1 s for the registration. All times here are simulated.

## Two copies and a new leader (seed 9502669, fixed)

- **Cause:** a registration is [not proposed](k2-copied-key.md) while another start waits beside a running one. A new leader had no report yet, and took that for silence. Each copy registered again, which restarted the detection.
- **Fix:** in its first 0.5 s, a leader without a report of the member also holds a registration that would supersede a waiting start. The seed's duplicate is now committed after 3.1 s instead of 5.1 s.
- **Cost:** a robot that restarts while its previous start still waits, in a leader's first 0.5 s, gets its key up to that much later.
- **Test:** `TestLeaderChangeDoesNotRestartTheDetectionOfTwoCopies` fails in two of six cases without the fix.

## Replaced links delay the registration (seed 9500345, fixed)

- **Cause:** a registration takes two requests, since the first only learns the latest incarnation. Twice, a new link with the same key replaced the copy's link and cancelled the first request. The registration was committed after 1.5 s, and the duplicate after 4.3 s.
- **Wrong guess:** the leader changed in this run too, but only after that commit, and the detection then took its usual time. No request was held before the commit.
- **Not built:** keeping a registering link delays a quick restart, finishing the registration at the relay lets a dead start supersede its successor, and a shorter `OverlapTimeout` risks false duplicates.
- **Fix:** the first request did reach the ledger, and was committed as a refusal. The ledger now keeps its nonce and time, and the overlap counts from there. The start has run from then until it learned the latest incarnation,
  so any other start that is heard `OverlapTimeout` later has run beside it. The wait for the key still counts from the registration. The seed's duplicate is committed after 2.9 s.
- **Limit:** a copy whose links never last for one message is not detected, and has no lease.
- **Tests:** `TestCopyWhoseLinksAreReplacedIsADuplicateWithinFourSeconds`, `TestOverlapCountsFromTheFirstRequestOfTheNewStart`. The model of `TestOneMachineIsNeverADuplicate` now delays registrations.

## Restarts beside a copy, and a paused leader (seed 9810404, fixed)

The original restarts twice beside a copy. Its registration is held for 0.7 s, until its dead first start counts as silent, and the overlap counts only from then. The leader pauses just before the report
that shows the duplicate, which is committed 4.2 s after the last restart. No start held the key meanwhile, so none had a lease.

A first request supersedes nothing, so it is no longer held, and its refusal dates the overlap. By then other commits had moved the seed below the checker's limit, but the change still brings its duplicate
forward by 1.7 s. `TestFirstRequestIsRecordedWhileAnotherStartWaits` fails without it.

## What is promised

All three seeds broke only the checker's 4 s. No design can keep a fixed time, because a leader may pause just before it commits the duplicate. What holds by construction is that each machine has the closure or no lease,
and `moving_robot` checks that for the original and each clone at every clear answer. The time is a delay like any other, so P5 applies to it: each fault of a relay or voter of the site adds at most 2 s.
The manual and the checker now say so.
