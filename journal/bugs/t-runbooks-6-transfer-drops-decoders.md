# t-runbooks-6: a transfer dropped a robot's own decoders

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a robot was enrolled with `--socket-decoder` and `--output-directory`. After `members transfer`, it confirmed a message that no decoder had accepted.
- **Cause:** without a `node.yaml` in the fleet directory, the transfer wrote the settings of the class.
- **Fix:** it refuses before it changes anything, and names the path to which the device's `node.yaml` must be copied.
- **Cost:** that copy, also for a robot whose settings are those of its class. The ledger does not know a robot's decoders, so the command cannot tell.
- **Test:** `TestTransferNeedsTheSettingsOfTheDevice`. The tester's script now stops at the refusal.

## The settings of a predecessor (t-b20-3)

A model tester of that fix enrolled a removed robot's name again, into another directory. The transfer took the predecessor's `node.yaml`, because only a private key identified a directory's owner.
The certificate now does too. Test: `TestTransferRefusesTheSettingsOfAPredecessor`.
