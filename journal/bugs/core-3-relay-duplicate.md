# CORE-3: the duplicate of a robot that is a relay never ended

- **Found by:** a model tester of the core's promises.
- **Symptom:** a copy ran for 5 s and was switched off, and the original restarted. The robot was still `duplicate` after 70 s.
- **Cause:** the ledger follows the original through restarts by its address, and a relay's own registration had none.
- **Fix:** the first node that forwards it adds the address from which it came. It is a field of its own, so a relay still blocks for 3.5 s after each start: its sightings have no address, and the ledger would not notice roaming.
- **Still open:** a gateway whose class is a robot class registers without an address.
- **Tests:** `TestDuplicateOfARelayEndsAfterTheOriginalHasRestarted`, `TestOnlyTheOwnRegistrationOfARelayGetsItsAddress`.
