# tcalls-02: `members transfer` failed at a gateway of 0.4.0

- **Found by:** the author, who listed it as a break, and a model tester on real processes.
- **Symptom:** exit code 2 with `unknown field "unless_removed"`. While sites upgrade one at a time, the command's addresses include such gateways.
- **Cause:** the command sends that field for each member that is not removed.
- **Fix:** after that rejection, it repeats the call without the field.
- **Cost:** that call has only the checks of 0.4.0, so it can enroll a member that another call has just removed. A ledger of 0.4.0 ignores the field anyway.
- **Test:** `TestTransferWorksThroughAGatewayOfTheLastRelease`.
