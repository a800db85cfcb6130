# A damaged, purged safety message stopped a robot for good

A model tester of the relays damaged an uncommitted `safety` message on a robot's disk after its purge. The relays had restarted in a WAN cut, or the ledger had been wiped.
The robot never became ready again, and its application got no gap notice.

**Cause.** Since [DEVICES-1](devices-1-lost-closure-on-failing-disk.md), a node is not ready until a relay repeats that message or sends a gap. A relay without a trace of the sender sends neither.

**Fix, for senders of the node's own site.** A relay that has the new Attach reports the node as current only if that ledger retains no missing `safety` message. Once it does so for a time 2 s after
the Attach was acknowledged, the inbox stores the gap itself, and restores the later gaps that the rewind dropped. A damaged message of another priority gets no gap: the node is ready, and `safety_waiting` stays true.

**Cost.** Such a robot stops for at least 2 s.

**Failed attempt.** The fix at first covered other sites too. A model tester then wiped the gateways during a WAN cut: they reported the robot as current, and a retained message became a gap.

**Fix, for other sites.** The Attach names the last lost `safety` message. A relay answers once its feed or stored summary is at least that new, and retains nothing that the device lacks.
A summary therefore keeps each sender's last serial after its expiry, so one from an older disk gives no answer. The answer can take 2 s more, and a summary keeps about 30 B for each sender that it ever named.

**What no fix in the relays can cover.** If every relay has lost that summary and the origin is cut off, their files equal those of a run in which the message is retained. The robot then waits for the WAN.

Tests: `TestLostSafetyMessageThatNoRelayKnowsBecomesAGap`, `TestLostNormalMessageIsAwaitedWithoutStoppingTheNode`, `TestLostSafetyMessageOfAnotherSiteIsAwaited`, and `lab/systemtest/lost_remote_safety_test.go`.

## Model review

A model review that did not write the arguments tried to refute them.

**The argument holds.** A gap in both runs would make the robot ready without a retained `safety` message. Waiting gives no wrong answer, so no fix is left to try in the relays.
