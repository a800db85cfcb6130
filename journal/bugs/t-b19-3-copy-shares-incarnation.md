# t-b19-3: after lost history, a copy got the incarnation of the running robot

- **Found by:** a model tester of the fixes to the machine binding, on real processes. `0865a17` has the bug too.
- **Symptom:** the gateways lost their disks, or were restored, while a robot and its copy ran. The copy was never listed as a duplicate, and cleared zones whose closure the robot lacked.
- **Cause:** the copy registered before the robot was heard, and got the next number, which the lost history had given the robot. One start at two addresses counts as roaming.
- **Fix:** under the [revised rules](../decisions/revised-rules.md), a member's first registration after a declared loss skips 1,024 numbers and 16 random bits of that epoch. The running start is then an earlier one, which shows the duplicate whenever it is heard.
- **Cost:** incarnations are larger after a loss. Each such start counts as a restart, also a new member's first one, so its receipts can wait for the detection time.
  An original whose registration is lost may need a restart and `members confirm` to end the duplicate.
- **Rejected, not built:** delaying every registration after a resumption. It would delay each first boot, and miss a robot that is heard later.
- **Tests:** `TestCopyThatRegistersAfterALossIsADuplicateOfTheRunningStart` failed without the fix. The tester's script listed the duplicate in all of 10 runs: 4 with a bound robot, 3 without IDs, and 3 after a restore.

## Status

Fixed once the loss is declared, which a registration with a lost message causes itself. A copy that registers before any evidence can still get the same number, as can one in 65,536 after two losses.
`TestCopyThatRegistersBeforeALossIsKnownIsADuplicateOfTheRunningStart` is an expected failure.

Fixes left to try: skip numbers at each member's first registration in every epoch, which makes the first start after each first boot or cold start wait.
