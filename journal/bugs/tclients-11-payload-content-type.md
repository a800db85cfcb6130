# Closures with equal bytes reported one content type (tclients-11)

- **Found by:** a model tester of the clients.
- **Symptom:** `/v1/zones` gave two standing closures the type of the later one.
- **Cause:** a node kept one payload for each digest.
- **Fix:** it keeps one for each digest, zone and type. The state names the type once two closures of one zone have differed only in that; released nodes ignore the key.
- **Cost:** equal payloads of different zones no longer share their memory. The site's limit already counts each.
- **Tests:** `TestClosuresWithEqualPayloadsKeepTheirContentTypes`, `TestStateNamesTheContentTypeOfAPayloadWhoseBytesAnotherHolderHasUsed`.
