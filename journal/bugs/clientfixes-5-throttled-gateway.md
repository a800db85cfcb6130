# Large publishes never left a throttled gateway

A model tester of the fixes of the client found it.

- **Cause:** Since [an upload in progress is not copied](clients-8-parallel-uploads.md), the slow gateway always answered first and stayed preferred.
- **Fix:** After an upload that outlasted the failover delay, the next call starts at the next gateway. The first one is still slow.
- **Test:** `TestCallAfterASlowUploadStartsAtAnotherGateway`
