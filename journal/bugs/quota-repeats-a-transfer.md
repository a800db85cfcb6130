# Under a quota, a device keeps fetching a payload that cannot fit (tdisks-06; open)

- **Found by:** a model tester of the [disk reserve](../decisions/disk-reserve.md). A robot ran on ext4 with half of the blocks reserved for another user, since the kernel had no quota format.
- **Symptoms:** after the discard of a payload of 30 MiB, the robot began to fetch it again, although it had 24 MiB. Each attempt costs airtime, and delays messages below `safety` for up to 5 s. Closures arrived within 0.2 s, and two payloads that fitted arrived too.
- **Cause:** the inbox compares a payload with the result of `statfs`, which does not show a user's quota.
- **Fix:** none was tried. A trial allocation would fill the quota every 250 ms, and a growing pause would delay the payload after space has been freed.
- **Test:** the expected failure `TestPayloadBeyondAQuotaIsNotFetchedRepeatedly`.
