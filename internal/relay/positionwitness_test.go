package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestDeviceGetsNoLeaseUntilItsPositionIsExplained(t *testing.T) {
	const runLength = 1 << 20
	own := history.Number(2).BaseEpoch() + 2*runLength
	for name, test := range map[string]struct {
		epoch                           message.Epoch
		isReported, isExplained, isDone bool
	}{
		"a lower history":                   {epoch: history.Number(1).BaseEpoch() + 1, isDone: true},
		"an election of the present run":    {epoch: own + 1, isDone: true},
		"an earlier run":                    {epoch: own - runLength, isReported: true, isExplained: true, isDone: true},
		"a lost run":                        {epoch: own - runLength, isReported: true},
		"a higher history that explains it": {epoch: history.Number(3).BaseEpoch() + 1, isReported: true, isExplained: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.feed.SetEpoch(own)
			var answers []func(bool)
			f.server.config.ReportPositions = func(_ monotonic.Time, _ memberset.Index, _ []message.ID, done func(bool)) func() {
				answers = append(answers, done)
				return func() {}
			}
			f.server.SetCurrentAt(f.now)
			f.server.Advance(f.now)
			f.attachAt(test.epoch, 3)
			f.session.cursors[testSender].markResolved(message.Serial{Epoch: own, Sequence: 3})
			for range 2 {
				if hasLease := f.session.GetCurrentAt() != 0; hasLease == test.isReported || (len(answers) == 1) != test.isReported {
					t.Fatalf("before an answer, the lease is %t after %d reports", hasLease, len(answers))
				}
			}
			for _, answer := range answers {
				answer(test.isExplained)
			}
			f.server.Advance(f.now.Add(positionRetryDelay))
			if hasLease := f.session.GetCurrentAt() != 0; hasLease != test.isDone || (len(answers) == 2) == test.isDone {
				t.Errorf("after the answer, the lease is %t after %d reports", hasLease, len(answers))
			}
		})
	}
}
