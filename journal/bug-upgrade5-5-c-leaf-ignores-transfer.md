# upgrade5-5: a transferred C leaf never connected again

- **Found by:** a model tester of the runbooks.
- **Symptom:** after `transfer.pem` was appended to its credentials, the C leaf was still refused as removed.
- **Cause:** it took the first block of each type, and the Go node takes the last. [The earlier fix](bug-procedures-11-transfer-overwrites-key.md) had checked only the Go node.
- **Fix:** it takes the last block.
- **Cost:** released C leaves need the certificate at the start of the file, which the runbook says.
- **Test:** `TestLeafUsesTheLastBlocksOfItsCredentials`.
