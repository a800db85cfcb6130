package consensus

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func TestNewLeaderGetsMoreTimeOnlyInAnOverload(t *testing.T) {
	for _, extension := range []time.Duration{0, health.MaxTimeoutExtension} {
		state, now := &election{timeoutExtension: extension}, monotonic.Time(time.Hour)
		for index, step := range []struct {
			isNewLeader bool
			elapsed     time.Duration
			factor      int
		}{{true, 0, 2}, {true, time.Second, 2}, {true, time.Second, 2}, {false, newLeaderPeriod + 1, 1}, {true, time.Second, 2}} {
			if now = now.Add(step.elapsed); step.isNewLeader {
				state.followLeader(now, "leader", uint64(index), now)
			}
			state.observeLeader(now, now)
			if actual, expected := state.deadline.Sub(now), health.ElectionTimeout+time.Duration(step.factor)*extension; actual != expected {
				t.Errorf("step %d with extension %v: the timeout is %v, expected %v", index, extension, actual, expected)
			}
			if timeout := state.deadline.Sub(now); timeout >= health.PromisedDelay {
				t.Errorf("step %d with extension %v: the timeout of %v reaches the promised delay", index, extension, timeout)
			}
			state.handleUnreachable(now, "leader")
			if actual, expected := state.deadline.Sub(now), time.Duration(step.factor-1)*extension; actual != expected {
				t.Errorf("step %d with extension %v: an unreachable leader gets %v, expected %v", index, extension, actual, expected)
			}
		}
	}
}

func TestLateMessagesKeepALeaderOnlyInAnOverload(t *testing.T) {
	for _, extension := range []time.Duration{0, health.MaxTimeoutExtension} {
		state, sentAt := &election{timeoutExtension: extension}, monotonic.Time(time.Hour)
		state.followLeader(sentAt, "leader", 1, sentAt)
		state.observeLeader(sentAt, sentAt)
		now := sentAt.Add(2 * health.LeaderLease)
		if isRecent, isLive := state.observeLeader(now, sentAt), state.awaitsLeader(now); isRecent != (extension > 0) || isLive != isRecent {
			t.Errorf("with extension %v, isRecent is %t and awaitsLeader %t, expected %t", extension, isRecent, isLive, extension > 0)
		}
	}
}
