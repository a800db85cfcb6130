# Generated sender names fill a site (K21, partly fixed)

The developers had documented it, and a model tester of histories showed it: after 4,096 names, a new sender gets a 507 although every message is purged. Nothing is lost, and `max_sender_count` can be raised.

## Failed attempt: forget idle senders

A model review proposed it. The prototype deleted each sender without messages or subjects, and its tombstones, once the table was full. New senders started above the highest forgotten sequence.
It ran as real processes with one robot of `77f2f04`, which got one `safety` message from each of 9,000 names.

| Build | Accepted | The robot |
|---|---|---|
| Without forgetting | 4,095 | Current, and confirms a closure after a restart |
| Forgetting only what every target has `applied` | 4,095 | The same. It ran with `--discard`, so it pinned every sender. |
| Forgetting without that condition, 8 characters | 9,000 | Ignores every sender after the 8,192nd, and is current after the purge without those messages or a gap notice |
| The same, 30 characters | 9,000 | Never connects after a restart: its Attach has 335,849 bytes |

The ledger's limit thus stands for that of the devices. P4 requires the message or a gap notice under the sender's name, and a device keeps a position for each such name,
because a relay that lags may offer the message again. So does the application's cursor. The first release holds 8,192 names, and later ones 262,144.
For a released device, some name must therefore be refused, or accepted and never delivered, whatever the ledger forgets. The 507 harms only the new sender.

That argument does not cover names that go to different devices. A count of names for each member would let a site accept more of those, until a member is full.
It was not built: it only raises the limit, and a forgotten sender makes `if_latest`, 404 against 410, and the evidence of lost history undecidable.

## Failed attempt: count only senders that have messages

This prototype forgot nothing, so `if_latest`, 410 and gap notices stayed right. It accepted 9,000 names for one robot of `77f2f04`, on real processes.
The relay had to withhold about 800 of them. The robot showed `storage_failed`, and its staleness had grown to 21 s when the run ended. With the limit, it was 0.1 s.
That turns a 507 for one sender into a robot that is not current. Later devices only postpone it: 60 sites with 4,096 names take 94% of their table.

## Why the purge cannot free a name

No application reads the script's scanner, so none of its messages is applied. After the purge and a wipe, the scanner got a gap notice for each of the 4,095 names, as P4 requires.
A ledger of bounded size must therefore refuse some name, or lose those notices. Making the script pass would only move the limit.

Names whose messages every target has applied could be freed, if devices and applications' cursors forgot them too. That needs a new device message, and would not help released devices. It was not built.

## Fixed: `safety` senders locked a first-release robot out

The control runs of that attempt found it. With default limits, 3,600 `safety` senders of 63 characters made the robot's Attach exceed 256 KiB. After a restart it never connected again, and blocked its zones.

- **Cause:** The [budget](../decisions/many-senders.md) of such a device exempted `safety` senders without a bound.
- **Fix:** They end 2 KiB or two senders below the device's limits. The site's two reserved senders are always admitted.
- **Cost:** A robot from which such a sender is withheld is not current until it is upgraded, even after the purge. It shows as `storage_failed`, and still confirms the closures of known senders.

**Tests.** `TestSafetySendersNeverExceedTheLimitsOfADeviceThatListsEverySender`, and the expected failure `tools/bug-check/k21_sender_names_fill_site.py`.

## Model review

A model review that did not write the arguments tried to refute them.

**The argument about the purge holds.** A device that has applied nothing needs a notice for each name. The 507 precedes acceptance, so it breaks no promise of the brief.
It does not cover names whose messages every target has applied, as stated above.

## Considered again, and not built

A second limit for idle names would make the expected failure pass, but is `max_sender_count` under another name. A fix needs one rule for forgetting a sender, shared by the ledger,
the tombstones, the inbox and the application's cursor, and must still refuse new names for devices that cannot forget. Without the device's part, a 507 for one sender becomes a robot that is not current.

## An earlier alert, and no command

A command that retires a sender without retained messages frees only the ledger's entry. Devices and cursors keep theirs, so it is the first failed attempt, made by hand, and gains nothing over a higher `max_sender_count`.
The only alert was at 80% of the limit, or 3,277 names, which is after a robot of 0.1.0 is full of long ones. `KernwickSenderNamesLow` now fires at half. It counts one site's names, while a robot counts those of all sites that address it.

## Status

Two attempts failed, and it is proved for names whose messages a target has not applied, as in the expected failure.
Fixes left to try: freeing the names whose messages every target has applied. That needs a new device message, and would not make the expected failure pass.
