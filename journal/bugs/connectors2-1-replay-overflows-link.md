# A device with many claims could not attach

A model tester of the connectors made a robot refuse every second one of 30,000 messages. After a restart it closed each new link, because its claims exceeded the link's backlog limit of 2 MiB.

**Cause.** The [fix for forgotten receipts](ledger-2-forgotten-receipts.md) removed the limit on a sender's runs, and a replay still sent all of them at once. So did one large commit.

**Fix.** Senders take turns of 64 runs, newest first, and the replay waits while the link has over 64 KiB unacknowledged. A commit sends 1,024 `applied` claims of a sender at once, and leaves the rest to the replay.

**Cost.** After a restart, an old message of such a sender is confirmed again only when its turn comes, at an eighth of the device's rate.

Test: `TestManyRunsOfOneSenderAreSentInBoundedParts`.
