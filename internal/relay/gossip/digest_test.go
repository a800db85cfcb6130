package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestDigestsReachEveryResponsiveNeighborAtAFixedRate(t *testing.T) {
	const roundCount = 20
	random, neighbors := rand.New(rand.NewPCG(1, 1)), make([]*testLink, 20)
	for index := range neighbors {
		neighbors[index] = &testLink{isCut: index%2 == 0}
	}
	var duration time.Duration
	for range roundCount {
		duration += SendDigest(random, wire.Digest{Entries: []wire.DigestEntry{{Origin: "s00"}}}, neighbors)
		SendDigest(random, wire.Digest{}, neighbors)
	}
	sentCount := 0
	for index, peer := range neighbors {
		sentCount += len(peer.messages)
		if peer.isCut != (len(peer.messages) == 0) {
			t.Errorf("neighbor %d, with isCut=%v, got %d digests", index, peer.isCut, len(peer.messages))
		}
	}
	if expected := roundCount * digestFanout; sentCount != expected || duration != time.Duration(expected)*digestSpacing {
		t.Errorf("%d digests in %v, expected %d, one each %v", sentCount, duration, expected, digestSpacing)
	}
}

func TestRepairPullsOnlyWhatThePushHasMissed(t *testing.T) {
	const ownHead, maxBacklog, start = 10, 100, monotonic.Time(time.Hour)
	tests := map[string]struct {
		neighborHead, laterHead feed.Position
		expectsPull             bool
	}{
		"neighbor is not ahead":  {ownHead, ownHead, false},
		"push arrives":           {12, 12, false},
		"push is missing":        {12, ownHead, true},
		"push is slow":           {12, 11, true},
		"backlog makes progress": {500, 11, false},
		"backlog stalls":         {500, ownHead, true},
	}
	for name, test := range tests {
		var repair Repair[*testLink]
		first, own, later := &testLink{}, wire.Watermark{Head: ownHead}, wire.Watermark{Head: test.laterHead}
		repair.HandleDigest(start, first, wire.Watermark{Head: test.neighborHead}, own)
		repair.HandleDigest(start.Add(pullDelay/2), &testLink{}, wire.Watermark{Head: test.neighborHead}, own)
		if repair.TakeSource(start.Add(pullDelay-1), own, maxBacklog) != nil {
			t.Errorf("%s: a pull started before pullDelay", name)
		}
		if source := repair.TakeSource(start.Add(pullDelay), later, maxBacklog); (source != nil) != test.expectsPull || source != nil && source != first {
			t.Errorf("%s: the source is %p and the first neighbor %p, expected a pull: %v", name, source, first, test.expectsPull)
		}
		if repair.TakeSource(start.Add(2*pullDelay), later, maxBacklog) != nil {
			t.Errorf("%s: one digest caused a second pull", name)
		}
	}
}
