# Copying the audit log between voters

Voters derive audit events from the consensus log, so one that starts from a snapshot lacked everything before it. Replacing all
three gateways lost the whole log.

| Option | Result |
|---|---|
| Put the events in the snapshot | Up to 32 GiB before a voter can vote |
| Copy whole files | Voters cut their files at different events, and the first release cannot serve them |
| Request pages as an export does | Chosen: no new message, so it also works against voters of the first release |

The holes follow from the files, so an interrupted copy resumes without stored progress. A voter votes while it copies, but does not
count as caught up. Four cases needed a rule:

- An epoch after a lost history names no predecessor, so its start looks complete. A voter therefore asks once in each run what precedes it.
- Pruning opens a hole at the start of the log. The last pruned position bounds the holes, or the events would be copied again.
- A dead voter must not block its own replacement. It stops counting after 12 unanswered queries, provided that another voter has answered.
- A block used to hold 5 s of events. A copied block of a quiet site could span months and expire late, so a block now ends where a file would.

## A clock in 1970

A file written under such a leader expired as soon as it was the oldest. A floor of 2020 catches that, but not a clock that systemd
has advanced to its build date. Events are in true order, so a time before that of an earlier file is wrong too. That earlier file is
the only evidence, and now stays until the next plausible file expires. A wrong time after 2020 in the very first files cannot be detected.
