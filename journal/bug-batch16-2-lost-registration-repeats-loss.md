# BATCH16-2: a lost registration declared a loss at every cold start

- **Found by:** a model tester of recovery. `0865a17` has the bug too.
- **Symptom:** a forced recovery lost the registration of a node that kept running. Every later cold start from intact disks declared lost history again and closed every zone.
- **Cause:** the ledger did not record that a declared loss explained the unknown start, so its sighting was new evidence in each epoch.
- **Fix:** under the [revised rules](revised-rules.md), a leader that hears such a start in an epoch with a declared loss commits its incarnation. Sightings of exactly that incarnation are no evidence afterwards. The member's next registration gets a higher one, so the loss of that registration still shows.
- **Cost:** one entry for each such start, and one more field in the snapshot.
- **Tests:** `TestLostRegistrationDeclaresNoLossAtLaterColdStarts` failed without the fix. `TestSecondLostRegistrationOfAMemberDeclaresALoss` checks that a real second loss is declared.

## Status

Fixed for repeated cold starts. By reading, such a start can still declare one needless loss in each of two ways, both of which close zones:
if the voters restart before it is first heard, and when its first receipt registers it again.

Fixes left to try: let `adoptLostIncarnations` skip the declaration for the recorded incarnation.
