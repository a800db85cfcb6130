# A damaged, purged safety message stopped a robot for good

A model tester of the relays damaged an uncommitted `safety` message on a robot's disk after its purge. The relays had restarted in a WAN cut, or the ledger had been wiped.
The robot never became ready again, and its application got no gap notice.

**Cause.** Since [DEVICES-1](bug-devices-1-lost-closure-on-failing-disk.md), a node is not ready until a relay repeats that message or sends a gap. A relay without a trace of the sender sends neither.

**Fix, for senders of the node's own site.** A relay that has the new Attach reports the node as current only if that ledger retains no missing `safety` message. Once it does so for a time 2 s after
the Attach was acknowledged, the inbox stores the gap itself, and restores the later gaps that the rewind dropped. A damaged message of another priority gets no gap: the node is ready, and `safety_waiting` stays true.

**Cost.** Such a robot stops for at least 2 s.

**Failed attempt, and what remains.** The fix at first covered other sites too. A model tester then wiped the gateways during a WAN cut: they reported the robot as current, and a retained message became a gap.
That was undone, so the robot stops until the origin returns, or until its own restart if the origin has lost the sender. `TestLostSafetyMessageOfAnotherSiteEndsWithItsRetention` is an expected failure.

Tests: `TestLostSafetyMessageThatNoRelayKnowsBecomesAGap`, `TestLostNormalMessageIsAwaitedWithoutStoppingTheNode`, `TestLostSafetyMessageOfAnotherSiteIsAwaited`.
