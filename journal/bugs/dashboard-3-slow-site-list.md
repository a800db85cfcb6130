# DASHBOARD-3: a silent site was blamed on the gateway

- **Found by:** a model tester of the dashboard.
- **Symptom:** While another site had no quorum, the page said every 3.6 s that its own gateway did not answer.
- **Cause:** A poll waited for its whole interval after a slow answer, whose age counts from the request.
- **Fix:** The interval counts from the request too.
- **Test:** `TestPollIntervalIncludesTheWaitForAnAnswer`.
