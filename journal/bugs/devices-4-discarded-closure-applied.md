# A discarded closure became applied after a wipe

A model tester of the devices let `node --discard` delete a closure, ran `receive` in a new directory, and wiped the node. The closure became `applied` without a file, and cleared its zone at that level.

Only the node's disk knew which messages were released. `receive` adopted the committed cursor, and the wiped node took all that it covered as handled.

A cursor now tells where it began from how far the program has advanced it; see [K5](k5-bare-cursor.md), which has the cost. `Committed` returns only beginnings.
A mark for released ranges alone was not built, because an adopted cursor also lacks the earlier program's gaps. Test: `TestReleasedMessageIsNotAppliedAfterAWipe`.
