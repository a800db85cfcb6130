# batch17-1: a replaced machine still refuses messages (open)

- **Found by:** a model tester of [batch11-1's fix](bug-batch11-1-refused-machine-refuses.md).
- **Symptom:** after `members confirm --machine`, the former machine kept running. It accepted fewer content types, so messages failed although its successor accepts them. The member is listed as a duplicate meanwhile.
- **Cause, by reading:** its start is already proven, and a duplicate's refusals count, so that they block a clearance.
- **Test:** the expected failure `TestReplacedMachineRefusesNothing`.

## Status

Not attempted. Fixes left to try: ignore the refusals of incarnations that precede a confirmation.
