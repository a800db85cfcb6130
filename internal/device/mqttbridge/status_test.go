package mqttbridge

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// isValid applies the rule of docs/integrate/mqtt.md.
func (d deadline) isValid(t *testing.T) bool {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	fleettest.RequireSuccess(t, err)
	return d.BootID == strings.TrimSpace(string(bootID)) && time.Duration(boottime.Now()).Milliseconds() < d.ValidUntilMilliseconds
}

// A broker that restores its retained messages after a power loss can only restore what a new subscriber gets.
func TestReadyStatusIsNotRetainedAndLapsesInAQueue(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.waitForStatus("the bridge is ready", isReady)
	late := f.connectConsumer("#")
	var queued *status
	late.waitForStatus("a ready status is valid", func(current *status) bool {
		queued = current
		return current.Ready && current.isValid(t)
	})
	if retained := late.retainedStatus.Load(); retained == nil || retained.Ready || retained.isValid(t) {
		t.Errorf("retained status = %+v, expected one that is not ready", retained)
	}
	f.WaitUntil("the queued status has lapsed", func() bool { return !queued.isValid(t) })
}

func TestStalenessGrowsWhileEntriesWait(t *testing.T) {
	var tracker statusTracker
	now := monotonic.Time(time.Hour)
	for _, step := range []struct {
		health            local.Health
		expectedReady     bool
		expectedStaleness int64
	}{
		{local.Health{}, false, unknownStalenessMilliseconds},
		{local.Health{Ready: true, StalenessMilliseconds: 100, UncommittedCount: 1}, false, unknownStalenessMilliseconds},
		{local.Health{Ready: true, StalenessMilliseconds: 100}, true, 101},
		{local.Health{Ready: true, StalenessMilliseconds: 100, UncommittedCount: 1}, true, 1101},
		{local.Health{Ready: true, StalenessMilliseconds: 60000, UncommittedCount: 1}, true, 60000},
		{local.Health{Ready: true, StalenessMilliseconds: 200}, true, 201},
	} {
		now = now.Add(time.Second)
		if actual := tracker.computeStatus(step.health, now, now); actual.Ready != step.expectedReady || actual.StalenessMilliseconds != step.expectedStaleness {
			t.Errorf("status = %+v after step %+v", actual, step)
		}
	}
}

// After a suspend the node is current again, but the closure from that time waits behind an unacknowledged entry.
func TestStalenessIncludesASuspendUntilTheEntriesAreForwarded(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	var suspendTime atomic.Int64
	f.config.readClock = func() monotonic.Time { return boottime.Now().Add(time.Duration(suspendTime.Load())) }
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.waitForStatus("the bridge is ready", isReady)
	f.Publish(protocol.Publish{}, nil)
	robot.waitForStatus("one entry waits", func(current *status) bool { return current.UncommittedCount == 1 })
	suspendTime.Store(int64(time.Hour))
	f.Publish(protocol.Publish{}, nil)
	robot.waitForStatus("two entries wait", func(current *status) bool { return current.UncommittedCount == 2 })
	if actual := robot.latestStatus.Load(); actual.StalenessMilliseconds < time.Hour.Milliseconds() {
		t.Errorf("status = %+v, expected a staleness of at least 1 h", actual)
	}
}

func TestStatusEndsAtTheDefaultMaxStaleness(t *testing.T) {
	var tracker statusTracker
	now := monotonic.Time(time.Hour)
	for _, step := range []struct {
		health           local.Health
		expectedValidity int64
	}{
		{local.Health{Ready: true, StalenessMilliseconds: 1999}, 1},
		{local.Health{Ready: true, StalenessMilliseconds: 100}, 1000},
		{local.Health{Ready: true, StalenessMilliseconds: 100, UncommittedCount: 1}, 900},
		{local.Health{Ready: true, StalenessMilliseconds: 100, UncommittedCount: 1}, 0},
	} {
		now = now.Add(time.Second)
		actual := tracker.computeStatus(step.health, now, now)
		if actual.ValidForMilliseconds != step.expectedValidity || actual.ValidUntilMilliseconds != time.Duration(now).Milliseconds()+step.expectedValidity ||
			(actual.Problem != "") != (step.expectedValidity == 0) {
			t.Errorf("status = %+v after step %+v", actual, step)
		}
	}
}
