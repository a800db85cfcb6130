# New gateways got the limits of a removed one

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `audit_retention` was raised on all current gateways, their replacements deleted 56 of 78 events.
- **Cause:** `gateways add` and `sites add` copied the limits of the first gateway in the roster, even a removed one.
- **Fix:** They skip removed gateways.
- **Cost:** A fleet directory without a current gateway needs `--limits-from`.
- **Tests:** `TestLimitsOfARemovedGatewayAreNotCopied`
