# t-ops-8: `audit explain` credited a transferred robot with its receipt from the former site

- **Found by:** a model tester of upgrades.
- **Symptom:** a robot confirmed another site's closure message, and was transferred to that site with an empty disk. It had that receipt's time under CONFIRMED. Its status was right.
- **Cause:** the fix of [t-runbooks-3](t-runbooks-3-explain-credits-successor.md) needs a removal and an enrollment in the decision's site, and the removal was in the other site.
- **Fix:** for a name that was only enrolled between the publish and the decision, the command exports the receipts of `SITE/NAME`. Without one, the robot gets no times. No clock of the former site matters.
- **Cost:** one more export for each such robot. The limits of t-runbooks-3 apply too.
- **Test:** `TestAuditExplainCreditsNoReceiptFromTheFormerSiteOfARobot` fails without the fix. The tester's script passes.
- **Open (t-b26-4):** a model tester of the fix used a token that is limited to senders, which may not read enrollments, and got the time again. `TestAuditExplainWithASenderTokenCreditsNoReceiptOfAPredecessor` is the expected failure.
  No fix was tried. Exporting the receipts of `SITE/NAME` for every robot would cover a transfer, but not a name that is enrolled again.
- **Status:** fixed, except with such a token.
