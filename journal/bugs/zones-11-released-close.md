# ZONES-11: a close that was released during its wait returned 200

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** another token closed the zone under the same holder name, and the waiting close returned 200 with an ID that no longer existed. Without a second close, the wait ran to its end and answered `open`. A wait whose ledger stopped answered with the last `pending`.
- **Cause:** the gateway, `zones close` and the Go example compared the name of the holder, and only after the wait.
- **Fix:** they compare the closure ID, with the new `Clearance.RequireClosure`. The gateway does so for every answer, ends the wait at `released`, and answers `silence` if the last answer is older than a clearance lasts. A closure that its own holder replaces is `released` too. `RequireHolder` stays for observers that know no ID.
- **Test:** `TestWaitOfACloseRequiresItsOwnClosure`.
