# `members renew SITE/NAME` denied the member

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It said that the member is not in the fleet.
- **Cause:** It looked up the whole text as a name.
- **Fix:** It looks in the named site.
- **Cost:** None.
- **Tests:** `TestRenewalAcceptsAQualifiedName`
