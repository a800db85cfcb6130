# Retention counted an outage that one voter survived

A model tester of the ledger stopped both followers for 30 s. A message with 19 s of retention left failed at the cold start.

The survivor's lower clock had kept running. Each voter now continues from the last stamp at a resumption, as a restarted one does, so such messages expire later by the outage.

The test is `TestRetentionDoesNotCountAnOutageThatOneVoterSurvives`.
