# Tokens that were used at once ended with their root (operator-01)

A model tester used eight unrecorded tokens at the same time during a rotation. Six or seven got 401 after `authority retire`.

**Cause.** A gateway recorded one token at a time, and dropped the others and any failed attempt.

**Fix.** It records each, and repeats the call every second until the record exists or the token has ended.

**Cost.** One goroutine for each valid token that is not recorded yet.

**Test.** `TestConcurrentlyUsedTokensOutlastTheirRoot`
