# Rejected publishes filled every voter's disk

A model tester of the ledger found it on real processes: after 49 publishes of 4 MiB that got 507, three disks of 256 MiB were full and the site had no quorum.

**Cause.** The voters stored a large payload before any check, and kept it for 20 s of pin and 60 s of grace, outside every limit.

**Fix.** The leader checks validity and capacity before staging. Its rejection passes through the log, which still answers a replay. Payloads that are staged without
a message, whatever rejects them later, count against `max_retained` until their pins end, and are then deleted at once. So is the calling gateway's copy after an error.
A full disk ends every grace period.

**Cost.** Near the limit, a large publish can get 507 for 25 s because of others that failed. A new leader does not know its predecessor's staged payloads.
The check needs a site whose voters have all left the first release.

**Tests.** `TestRejectedPublishesDoNotFillTheDisks`, `TestFullDiskEndsTheGracePeriod`.
