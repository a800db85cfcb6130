# A closure that was handled on a full disk was withdrawn

- **Found by:** a model tester of the fix of [K5](k5-bare-cursor.md), which caused it.
- **Symptom:** An application with bare IDs first subscribed on a full disk, and handled a stored closure. After a restart its cursor made the node refuse that closure, which blocked the zone.
- **Cause:** The log could not store the subscription, so its marker still said that the closure was unread.
- **Fix:** If the log fails before that marker is replaced, the node creates an empty file that is named after the marker and overrides it. Withholding the entries instead would keep a `delivered` closure from the robot.
- **Cost:** One directory listing at each start. To keep `examples/robot` within its size limit, two calls of `slices.Replace` in the transport became `Delete` and `Insert`.
- **Test:** `TestBareIDAppliesOnlyWhatWasHandedOverOnAFullDisk`. The tester's script, on a full tmpfs, fails before the fix and holds after it.

## A crash before the sync, and a disk without a free inode

The application now gets its first entry only once the marker or that file is durable, or the attempt has failed, and after at most 1 s. Each start keeps an empty spare file, which is renamed if no file can be created.

**Cost.** If messages or zone states were stored before the subscription, its first entry waits for one sync. The spare file changes the random choices of a simulated power loss:
seed 202 of `lab sim --random` now exceeds the 2 s of P5 by 0.2 s, for a device of another site than the one that loses power.

**Tests.** `TestBareIDAppliesWhatWasHandedOverJustBeforeACrash`, `TestBareIDAppliesWhatWasHandedOverOnADiskThatCreatesNoFile`, `TestHangingDiskDelaysTheFirstEntryOnlyUntilTheTimeout`, `TestFirstEntryFollowsTheSyncOfItsSubscription`.

## Model review

**The argument holds for the node alone, on a disk that stores no change.** It does not cover a disk that only needs more than 1 s: the timeout is a choice against an unbounded wait for a `delivered` closure, and a longer one would narrow the bug.
Nor is the relay's input necessarily the same. An attached node could report the handover, as was tried for [a release](connectors2-4-released-cursor.md), but its next start could learn of that only from a new device message. The refusal blocks a zone, and never clears one.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for every disk that can store one change within 1 s. On any other, such as a read-only one, the next start finds the same disk and the same bare ID whether the program handled the closure
or got it as a gap on an earlier disk. Confirming both would be false for one, and withholding the entries would keep a `delivered` closure from the robot. So the refusal stays. A whole cursor avoids it.

`TestBareIDAppliesWhatWasHandedOverOnAReadOnlyDisk` is the expected failure.
