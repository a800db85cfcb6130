package inbox

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// commitRunPair delivers the sequence after previous, skips the next one, and commits both.
func (f *fixture) commitRunPair(previous uint64) {
	f.sendOffers(newOffer(closures, previous, previous+1, 1))
	f.sendGap(newGap(previous+1, previous+2, previous+2))
	f.readEntries()
	f.commitThrough(previous + 2)
}

func (f *fixture) getRuns() []receipt.Claim { return f.inbox.streams.bySender[closures].runs }

func TestCommitDoesNotRewriteEveryRun(t *testing.T) {
	const pairCount, commitCount, maxMeanBytes = 2000, 200, 1500
	f := openInbox(t, store.NewMemFS())
	f.commitAlternatingRuns(pairCount)
	writtenBytes := 0
	for index := range uint64(commitCount) {
		notice := newGap(0, 1, 2*index+2)
		notice.Detail = wire.PurgedDetail
		f.sendGap(notice)
		f.commitRunPair(2 * (pairCount + index))
		writtenBytes += f.inbox.commits.checkpoints.lastBytes / 2 // The bound is that of one copy.
		if index%10 != 0 {
			continue
		}
		// Purged runs may precede the expected ones.
		expected, recovered := f.getRuns(), openInbox(t, f.fs.Crash(nil)).getRuns()
		if !slices.Equal(recovered[max(0, len(recovered)-len(expected)):], expected) {
			t.Fatalf("the %d runs recovered after commit %d do not end with the expected %d", len(recovered), index, len(expected))
		}
	}
	if meanBytes := writtenBytes / commitCount; meanBytes > maxMeanBytes {
		t.Errorf("a commit writes %d bytes on average, expected at most %d", meanBytes, maxMeanBytes)
	}
}

func TestChangedRunsOfACheckpointStayChangedAfterACrash(t *testing.T) {
	const pairCount = 2000
	for name, changeRuns := range map[string]func(*fixture, *stream){
		"extension": func(f *fixture, _ *stream) {
			f.sendGap(newGap(2*pairCount, 2*pairCount+1, 2*pairCount+1))
			f.readEntries()
			f.commitThrough(2*pairCount + 1)
		},
		"refetch": func(_ *fixture, s *stream) {
			claim := s.runs[1]
			claim.Outcome = receipt.Delivered
			s.replaceOutcome(claim)
		},
		"adoption": func(f *fixture, s *stream) { f.inbox.dropInheritedClaims(f.Now, s) },
	} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS())
			f.commitAlternatingRuns(pairCount)
			changeRuns(f, f.inbox.streams.bySender[closures])
			f.inbox.PrepareStorage(f.Now)
			f.RunFor(commitDelay)
			if expected, recovered := f.getRuns(), openInbox(t, f.fs.Crash(nil)).getRuns(); !slices.Equal(recovered, expected) {
				t.Errorf("the %d recovered runs differ from the expected %d", len(recovered), len(expected))
			}
		})
	}
}
