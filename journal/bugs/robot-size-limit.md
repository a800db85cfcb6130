# The robot example exceeded its size limit

- **Symptom:** `TestRobotExampleFitsItsSizeLimit` failed with 5,796,002 bytes, against a limit of 5,750,000. 0.4.0 had 5,705,890.
- **Cause:** the fixes for full disks and stored commits added 36 kB of code to devices. The program also linked the roster's codec, which a leaf never runs.
- **Fix:** the three paths to that codec are closed: the check of an unmarked directory, `config.Load`, and the methods `UnmarshalBinary` and `String`, which the linker keeps by name. The result has 5,742,754 bytes. The limit is unchanged.
- **Tried without effect:** a function in place of the daemon in `storedPayload`. The engine is in an interface anyway.
- **Not tried:** a parser for the zone state in place of `encoding/json`. It would be a second parser on the path of every closure.
