# ledger-06, limits-01: the removal of an absent robot stopped the site, and lost audit events

- **Found by:** model testers, on real processes. J85 was the lead.
- **Symptom:** with 800,000 messages that waited for a robot, `members remove` blocked every voter for 9 s, and the ledger lost its quorum. With over 131,072, all voters lost the same audit events, the `remove` event among them.
- **Cause:** one command read and rewrote each page with a pending outcome, once for each sender in it. It also emitted one event for each message, and the audit log dropped those beyond a bound that was meant for a failing disk.
- **Fix:** the receipts of archived messages are ranges in memory, and every answer is computed from them. The command now changes only those, and records the range of pages that is still to be visited. The leader commits steps of two pages, one at a time. The audit log drops an event only while its disk fails, or on a follower that has been full for 5 s and can copy it later. A backlog on the leader suspends the steps, and `normal` and `bulk` publishes.
- **Tests:** `TestRemovalDecidesEveryArchivedMessageAtOnceAndVisitsFewPagesInEachCommand`, `TestNextLeaderFinishesARemoval`, `TestOnlyAFollowerThatStaysBehindDropsEventsWhileItsDiskWorks`, and steps among the actions of `TestArchivingChangesNoAnswer`.

## Options

| Option | Verdict |
|---|---|
| Refuse in steps, and overlay the removal on every read and receipt | Rejected: each reader would need the overlay, and a missed one gives a wrong answer |
| A cursor for each sender | Rejected: a page with 50 senders is rewritten 50 times |
| A cursor over pages, with the ranges changed at once | Chosen. Only the outcome filter of the list reads a stored outcome. |
| Export the unfinished steps in a backup | Rejected: an import recomputes outcomes, and would never record their events. The backup waits. |

Each message gets its events once: the archive takes no message in an unfinished range, and a purge applies the effects first.

## Cost, and what remains

- An outcome event has the time of its step. A `wait` that was already open ends with that step, while any new request has the outcome at once.
- Recent messages are still refused in the first command. `message_cache` bounds them, unless they cannot be archived.
- One fact that covers a long archived range still visits all its pages in one command.

## Changed check

`TestArchivingChangesNoAnswer` compares audit events and statistics only while no removal is unfinished, and at the end, after the last step. It ignores the times of events once time has passed during one; those before the removal were compared with their times. It compares every status, list and feed after each action, as before. A model review found the comparison at the end missing.
