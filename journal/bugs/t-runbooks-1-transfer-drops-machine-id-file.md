# t-runbooks-1: a transfer dropped `machine_id_file`

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** after `members transfer`, the robot's new `node.yaml` lacked the setting. Its key was [not bound](k2-copied-key.md) in the new site, and a copy on another machine cleared the zone of the paused robot.
- **Cause:** `LoadLeaf` copies the settings one by one, and the new one was missing. It is the only place that rewrites an existing `node.yaml`.
- **Fix:** it copies that too. It costs nothing.
- **Test:** `TestTransferKeepsTheMachineIDFile`. The tester's script passes.
