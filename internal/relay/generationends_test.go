package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestPurgedPositionContinuesAcrossAColdStart(t *testing.T) {
	for _, purges := range [][][]int{{{1, 2, 4}}, {{1, 2}, {4}}, {{4}, {1}, {2}}} {
		f := newEpochFixture(t, coldStartEpoch, purges[0]...)
		for _, sequences := range purges[1:] {
			f.expire(sequences...)
			f.purge()
		}
		f.attach(2)
		f.expectSent("safety offer 3 after 2", "bulk expired 4-4 after 3")
	}
}

func TestPositionAfterTheEndOfItsGenerationGetsAGap(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3)
	attach := wire.Attach{Resolved: []message.ID{{Sender: testSender, Serial: message.Serial{Epoch: 1, Sequence: 3}}}}
	f.receive(attach.Append(nil))
	f.expectSent("safety expired 1-3 after 3", "safety offer 4 after 3")
}
