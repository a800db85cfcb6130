package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestResumptionWithoutAClockGapEndsImmobilizationsAndPositions(t *testing.T) {
	for _, isRecovery := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.elapsed += time.Second
		f.mustSubmit(&Request{Operation: &Immobilize{Name: "s00-robot-0", Reason: "no battery", Duration: time.Hour}})
		f.restartLedger(isRecovery)
		f.stampAndApply(&command{Epoch: 1 << 30})
		member := f.describeMember(robot0, f.Stamp.Upper)
		expectEqual(t, "immobilization", nil, member.Immobilized)
		expectEqual(t, "validity of the position", false, member.Zones != nil && !member.PositionLapsed)
	}
}

func TestForcedRecoveryMakesPositionsLapseAgain(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.setLapsing(false)
	for _, isRecovery := range []bool{false, true} {
		f.restartLedger(isRecovery)
		f.stampAndApply(&command{Epoch: 1 << 30})
		expectEqual(t, "PositionsNeverLapse", !isRecovery, f.getSettings().PositionsNeverLapse)
	}
}

func TestEndOfAGapBeforeANewEpochIsNoLostMessage(t *testing.T) {
	f, _ := newLapsingFixture(t)
	var ids []message.ID
	for range 2 {
		f.History.ElectionCount++
		ids = append(ids, f.mustPublish(newPublish("site=s00")), f.mustPublish(newPublish("site=s00")))
	}
	f.applyResumption()
	f.stampAndApply(&command{Epoch: 1 << 30})
	gapEnd, lost := ids[1], ids[2]
	gapEnd.Serial.Epoch, lost.Serial.Epoch = ids[2].Serial.Epoch, ids[1].Serial.Epoch
	for range 2 {
		expectEqual(t, "lacksMessage of the end of a gap", false, f.lacksMessage(gapEnd))
		expectEqual(t, "lacksMessage of a reused sequence", true, f.lacksMessage(lost))
		f.archiveAll(2)
	}
}
