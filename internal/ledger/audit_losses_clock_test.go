package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
)

func TestLossThatASlowClockDeclaresGivesALaterFilterAGap(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	f.advanceTime(time.Hour)
	lostAt := audit.ConvertTime(f.Stamp.Wall.toTime().Add(time.Minute))
	f.applyResumption(consensus.Resumption{IsForced: true, Voters: []consensus.Voter{{Name: "s00-gateway-0"}}})
	// The lost history ran for over a minute, of which the survivor's clock shows a second.
	f.advanceTime(time.Second)
	f.stampAndApply(&command{Epoch: 1 << 30})
	expectEqual(t, "loss count", 1, len(f.Losses))
	symptom := errors.New("an export since a lost event has neither history_lost nor a gap")
	merge := audit.Merge{Head: &audit.Position{}, Filter: audit.Filter{Since: lostAt}, Losses: f.Losses, HandleGap: func(audit.Gap) error { symptom = nil; return nil }}
	expectEqual(t, "error", nil, merge.Run())
	knownbug.ExpectFailure(t, "clocks-2", symptom)
}
