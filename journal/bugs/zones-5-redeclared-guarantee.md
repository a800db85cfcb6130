# ZONES-5: a guarantee that was declared again applied without a restart

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a guarantee was withdrawn or lengthened, and then declared as before. A silent robot that had not restarted counted as `stopped`.
- **Cause:** only the registered and the present declaration counted, and none between them.
- **Fix:** each change of the settings withdraws or lengthens the registered guarantees. Only a registration strengthens one.
- **Test:** `TestGuaranteeThatIsDeclaredAgainNeedsAStart`.
