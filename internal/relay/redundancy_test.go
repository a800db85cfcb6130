package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/link"
)

func (f *fixture) SendQuietly(class link.Class, parts ...[]byte) { f.Send(class, parts...) }

// awaitedRecorder records, for each offer, whether it came through Send and not SendQuietly.
type awaitedRecorder struct {
	*fixture
	awaitedFlags []bool
}

func (r *awaitedRecorder) Send(link.Class, ...[]byte) { r.awaitedFlags = append(r.awaitedFlags, true) }

func (r *awaitedRecorder) SendQuietly(link.Class, ...[]byte) {
	r.awaitedFlags = append(r.awaitedFlags, false)
}

func TestOnlyOffersThatAClosureWaitsForAreAwaited(t *testing.T) {
	f := newFixture(t)
	recorder := &awaitedRecorder{fixture: f}
	f.session = f.openSession(recorder, testMember)
	f.attach(0)
	f.isOutsideZone = true
	f.publishClosures(testMember)
	f.now = f.now.Add(time.Second)
	f.server.scheduler.startDueBursts(f.now)
	f.takeSent()
	f.publishClosures(testMember)
	f.isOutsideZone = false
	f.publishClosures(testMember)
	f.takeSent()
	if expected := []bool{false, true, true}; !slices.Equal(recorder.awaitedFlags, expected) {
		t.Errorf("the offers' awaited flags are %v, expected %v", recorder.awaitedFlags, expected)
	}
}

// With a lookahead, many zone states go to robots that no door waits for. Their copies would take the airtime of patches.
func TestZoneStateIsAwaitedOnlyAtTheRobotsThatItRequires(t *testing.T) {
	f := newFixture(t)
	recorder := &awaitedRecorder{fixture: f}
	f.session = f.openSession(recorder, testMember)
	f.attach(0)
	for _, f.isOutsideZone = range []bool{true, false} {
		f.publishState(1)
		f.now = f.now.Add(time.Second)
		f.server.scheduler.startDueBursts(f.now)
		f.takeSent()
	}
	if expected := []bool{false, true}; !slices.Equal(recorder.awaitedFlags, expected) {
		t.Errorf("the offers' awaited flags are %v, expected %v", recorder.awaitedFlags, expected)
	}
}
