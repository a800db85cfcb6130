# t-runbooks-4: a site with two voters looked healthy

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** after the removal of a borrowed gateway, two sites had 2 voters each, so any failure stopped them. `kernwick sites` showed 2/2, and no alert fired.
- **Cause:** both compared the active voters only with the present ones.
- **Fix:** `sites` advises a third voter, and the rule `KernwickTooFewVoters` warns below 3, which includes a sole voter after a forced recovery.
- **Cost:** that rule also fires for a fleet with fewer than 3 gateways.
- **Tests:** `TestSitesAdvisesAThirdVoter` and `TestAlertRules`. The tester's script passes.
