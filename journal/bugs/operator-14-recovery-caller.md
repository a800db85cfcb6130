# The `recovery` event had no caller

A model tester of the operator's tools sent `sites recover` to the survivor with the shorter log. Only that voter knew the caller, and the other one proposed the epoch.

It now sends the caller to the other survivors first. No cost is known. The test is `TestRecoveryIsRecordedWithItsCallerIfAnotherSurvivorLeads`.
