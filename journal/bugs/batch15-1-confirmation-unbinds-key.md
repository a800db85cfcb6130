# BATCH15-1: confirming the real robot gave its key to a refused copy

- **Found by:** a model tester of the fixes to duplicates, before any release had the bug.
- **Symptom:** after `members confirm --incarnation`, a refused copy registered and cleared the zone for the silent robot. The robot was refused at its next start.
- **Cause:** the confirmation dropped the [binding](k2-copied-key.md#the-machine-id) if the last registration had no machine ID, as after a downgrade or an ended duplicate. The next machine to ask got the key.
- **Fix:** the confirmation of a start keeps the binding under which that start was accepted. It also cancels the confirmation of a machine that has not registered yet, which left the key unbound too.
- **Cost:** if a copy at the IP address of a robot without an ID has bound the key, the robot needs `members confirm --machine` after its upgrade or a change of its address.
- **Tests:** `TestConfirmationOfAStartWithoutAnIDKeepsTheBinding`, `TestConfirmationOfAStartCancelsThatOfAMachineThatHasNotRegistered`.

## Status

Fixed; [batch18-1](batch18-1-copy-keeps-binding.md) changed the rule for a start without an ID. Fixes left to try: none known.
