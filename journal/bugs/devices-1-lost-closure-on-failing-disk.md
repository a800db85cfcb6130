# A robot on a failing disk stayed ready without its closure

A model tester of the devices failed a robot's disk while a confirmed closure was uncommitted, and restarted the bridge. The node stayed ready and fresh with `uncommitted_count` 0,
so the status permitted motion although the consumer never got the closure.

`rewindStream` removed the unreadable entry, and only an Attach told the relay. No Attach was sent while the disk was failing, and the health knew nothing of the rewind.

The node is now not ready, with unknown staleness, from the rewind until it has resolved that `safety` message again. Withdrawn entries count as uncommitted, which covers a rewind between
`Health` and `CountUncommitted`. The Attach is sent on a failing disk too. The cost is one more round of offers that such a disk drops. Test: `TestClosureLostOnAFailingDiskIsReportedAsMissing`.
