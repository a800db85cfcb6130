# upgrade5-5: a transferred C leaf never connected again

- **Found by:** a model tester of the runbooks.
- **Symptom:** after `transfer.pem` was appended to its credentials, the C leaf was still refused as removed.
- **Cause:** it took the first block of each type, and the Go node takes the last. [The earlier fix](procedures-11-transfer-overwrites-key.md) had checked only the Go node.
- **Fix:** it takes the last block.
- **Cost:** released C leaves need the certificate at both ends of the file, which the runbook says.
- **Regression (batch10-1):** the runbook first said only to prepend it. A model tester of the fix upgraded such a leaf, which then took its removed certificate.
- **Test:** `TestLeafUsesTheLastBlocksOfItsCredentials`.
