# ZONES-12: a withdrawn guarantee still set `max_staleness`

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a cut-off robot stayed current for 60 s after its guarantee of 60 s was withdrawn.
- **Cause:** the state carried the limit of the registered guarantee.
- **Fix:** that of [ZONES-5](zones-5-redeclared-guarantee.md). A robot whose limit changes is sent a new state.
- **Test:** `TestWithdrawnGuaranteeRestoresTheDefaultMaxStaleness`.
