# ZONES-19: reopenings blocked a close that lowers the total of payloads

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** with 256 reopenings of 16 KiB, a close of one of those zones with 1 byte got 507.
- **Cause:** `closeZone` did not deduct the reopening that it withdraws.
- **Fix:** it does.
- **Test:** `TestCloseMayUseTheBytesOfTheReopeningThatItWithdraws`.
