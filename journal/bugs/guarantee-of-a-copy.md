# The original kept the stop guarantee that its copy had registered

- **Found by:** a model tester of zones, from the code. It was reproduced only in a unit test.
- **Symptom:** a guarantee is declared, a copy of a running robot starts, and is switched off. The robot then counts as `stopped`, although it has not started since the declaration.
- **Cause:** the guarantee belongs to the member, and the end of a duplicate returned only the incarnation.
- **Fix:** the ledger records which start changed the guarantee, and withdraws it on a return to an earlier one.
- **Cost:** that robot has no guarantee until its next start.
- **Test:** `TestOriginalDoesNotInheritTheGuaranteeOfItsCopy`.
