# Roster changes kept a throttled WAN subscriber

A model tester of the relays found it on real processes: with four label changes a second, `safety` messages waited 14 s.

**Cause.** Each change of any roster reset the 400 ms timers that mark a gateway as lagging.

**Fix.** A gateway that remains in the roster keeps its state.

**Test.** `TestRosterChangesDoNotKeepAThrottledWANSubscriber`.
