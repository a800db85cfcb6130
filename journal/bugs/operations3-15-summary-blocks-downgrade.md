# A gateway could not return to 0865a17 before its ledger's switch

A model tester of the operator's tools found it on real processes. After safety messages from an upgraded site, a downgraded gateway
exited with "stored safety summary ... trailing bytes".

## Cause

Relays had begun to append the remaining retentions to each summary in `safety-ID.log`. Release 0865a17 rejects that field.

## Fix

That log has the released format again. A copy with the retentions goes to `retentions-ID.log`, which earlier releases ignore.
A start adopts the summary with the latest watermark, and the copy if both are equal. So after a downgrade and another upgrade,
old retentions never apply to newer messages.

## Cost

One more log on each relay, and a second sync for each write of the summaries.

## Test

`TestStoredSafetySummariesKeepTheFormatOfTheSecondRelease` fails without the fix. `TestWipedRobotIsReadyWhenTheRetentionOfAnUnreachableSiteEnds`
needs the copy. With the tester's script, the downgraded gateway now starts and counts toward the quorum.
