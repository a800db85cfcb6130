# A closure that was handled on a full disk was withdrawn

- **Found by:** a model tester of the fix of [K5](bug-k5-bare-cursor.md), which caused it.
- **Symptom:** An application with bare IDs first subscribed on a full disk, and handled a stored closure. After a restart its cursor made the node refuse that closure, which blocked the zone.
- **Cause:** The log could not store the subscription, so its marker still said that the closure was unread.
- **Fix:** If the log fails before that marker is replaced, the node creates an empty file that is named after the marker and overrides it. Withholding the entries instead would keep a `delivered` closure from the robot.
- **Cost:** One directory listing at each start. To keep `examples/robot` within its size limit, two calls of `slices.Replace` in the transport became `Delete` and `Insert`.
- **Test:** `TestBareIDAppliesOnlyWhatWasHandedOverOnAFullDisk`. The tester's script, on a full tmpfs, fails before the fix and holds after it.

## Status

Fixed for a full disk that can create an empty file. The refusal remains on one that cannot, such as a read-only one, and after a crash before the subscription's first sync. It is never a false confirmation, and a whole cursor avoids it.

`TestBareIDAppliesWhatWasHandedOverOnADiskThatCreatesNoFile` is the expected failure.

Fixes left to try: renaming a file that was created in advance, which needs no free inode; handing over entries only after the first attempt to store the marker.
