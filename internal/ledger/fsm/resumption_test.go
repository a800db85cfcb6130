package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestResumptionWithoutAClockGapEndsImmobilizationsAndPositions(t *testing.T) {
	for _, isRecovery := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.elapsed += time.Second
		f.mustSubmit(&protocol.Request{Operation: &protocol.Immobilize{Name: "s00-robot-0", Reason: "no battery", Duration: time.Hour}})
		f.restartLedger(isRecovery)
		f.stampAndApply(&Command{Epoch: 1 << 30})
		member := f.DescribeMember(ledgertest.Robot0, f.Stamp.Upper)
		ledgertest.ExpectEqual(t, "immobilization", nil, member.Immobilized)
		ledgertest.ExpectEqual(t, "validity of the position", false, member.Zones != nil && !member.PositionLapsed)
	}
}

func TestForcedRecoveryMakesPositionsLapseAgain(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.setLapsing(false)
	for _, isRecovery := range []bool{false, true} {
		f.restartLedger(isRecovery)
		f.stampAndApply(&Command{Epoch: 1 << 30})
		ledgertest.ExpectEqual(t, "PositionsNeverLapse", !isRecovery, f.GetSettings().PositionsNeverLapse)
	}
}

func TestEndOfAGapBeforeANewEpochIsNoLostMessage(t *testing.T) {
	f, _ := newLapsingFixture(t)
	var ids []message.ID
	for range 2 {
		f.History.ElectionCount++
		ids = append(ids, f.mustPublish(ledgertest.NewPublish("site=s00")), f.mustPublish(ledgertest.NewPublish("site=s00")))
	}
	f.ApplyResumption()
	f.stampAndApply(&Command{Epoch: 1 << 30})
	gapEnd, lost := ids[1], ids[2]
	gapEnd.Serial.Epoch, lost.Serial.Epoch = ids[2].Serial.Epoch, ids[1].Serial.Epoch
	for range 2 {
		ledgertest.ExpectEqual(t, "lacksMessage of the end of a gap", false, f.LacksMessage(gapEnd))
		ledgertest.ExpectEqual(t, "lacksMessage of a reused sequence", true, f.LacksMessage(lost))
		f.archiveAll(2)
	}
}
