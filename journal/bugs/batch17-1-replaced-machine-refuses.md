# batch17-1: a replaced machine still refused messages

- **Found by:** a model tester of [batch11-1's fix](batch11-1-refused-machine-refuses.md).
- **Symptom:** after `members confirm --machine`, the former machine kept running. It accepted fewer content types, so messages failed although its successor accepts them. The member is listed as a duplicate meanwhile.
- **Cause:** every refusal of a duplicate counted, although [only that of a closure must](t-zones-5-duplicate-hides-refusal.md).
- **Fix:** the leader omits the refusals of a duplicate, and of a start that precedes the bound machine, unless the message can clear a zone: a zone state, a closure's payload, or a `safety` message with a subject.
  No entry is applied differently, so this needs no switch.
- **Cost:** the real robot's other refusals wait for the end of the duplicate, as its confirmations do.
- **Rejected, not built:** ignoring every refusal of the replaced machine. It stays ready without the closure, and only its refusal blocks a zone that the robot is not in.
- **Tests:** `TestDuplicateRefusesOnlyClosuresUntilItEnds`, `TestReplacedMachineRefusesOnlyClosuresBeforeItIsDetected` and `TestReplacedMachineRefusesNoOrdinaryMessage` failed without the fix.
  `TestReplacedMachineBlocksAZoneWithoutRefusingItsClosure` requires the block, and is an expected failure for the receipt.

## Status

Fixed except for a `safety` message with a subject, which is `refused` although the successor would accept it. That blocks a zone, and never clears one.
Fixes left to try: record such a refusal beside the receipts, so that it blocks only the clearance, until the duplicate ends.
