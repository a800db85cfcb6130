package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestResumptionWithoutAClockGapEndsImmobilizationsAndPositions(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.elapsed += time.Second
		f.mustSubmit(&Request{Operation: &Immobilize{Name: "s00-robot-0", Reason: "no battery", Duration: time.Hour}})
		f.applyResumption(consensus.Resumption{IsForced: isForced, Voters: f.listStayingVoters()})
		f.stampAndApply(&command{Epoch: 1 << 30})
		member := f.describeMember(robot0, f.Stamp.Upper)
		expectEqual(t, "immobilization", nil, member.Immobilized)
		expectEqual(t, "validity of the position", false, member.Zones != nil && !member.PositionLapsed)
	}
}

func TestForcedRecoveryMakesPositionsLapseAgain(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.setLapsing(false)
	for _, isForced := range []bool{false, true} {
		f.applyResumption(consensus.Resumption{IsForced: isForced, Voters: f.listStayingVoters()})
		f.stampAndApply(&command{Epoch: 1 << 30})
		expectEqual(t, "PositionsNeverLapse", !isForced, f.getSettings().PositionsNeverLapse)
	}
}

func TestRevocationOutlivesTheRecoveryOfItsSite(t *testing.T) {
	f, _ := newLapsingFixture(t)
	lost := f.findSite("s01").getRoster().CloneNextVersion()
	lost.RevokedTokens = []roster.RevokedToken{{ID: "recovered"}, {ID: "lost"}, {ID: "expired", NotAfter: 1}}
	f.stampAndApply(&command{Roster: lost})
	recovered := lost.CloneNextVersion()
	recovered.RevokedTokens = recovered.RevokedTokens[:1]
	f.stampAndApply(&command{Roster: recovered})
	expectEqual(t, "revocations of s00", lost.RevokedTokens[1:3], f.own.getRoster().RevokedTokens)

	full := recovered.CloneNextVersion()
	for index := range roster.MaxRevokedTokenCount - len(full.RevokedTokens) {
		full.RevokedTokens = append(full.RevokedTokens, roster.RevokedToken{ID: fmt.Sprint("dropped-", index), NotAfter: 1})
	}
	pruned := full.CloneNextVersion()
	pruned.RevokedTokens = pruned.RevokedTokens[:1]
	f.stampAndApply(&command{Roster: full})
	expectEqual(t, "revocations of s01", len(full.RevokedTokens), len(f.findSite("s01").getRoster().RevokedTokens))
	f.stampAndApply(&command{Roster: pruned})
	expectEqual(t, "revocations of s00 after s01 has dropped expired ones", lost.RevokedTokens[1:3], f.own.getRoster().RevokedTokens)
}

func TestEndOfAGapBeforeANewEpochIsNoLostMessage(t *testing.T) {
	f, _ := newLapsingFixture(t)
	var ids []message.ID
	for range 2 {
		f.History.ElectionCount++
		ids = append(ids, f.mustPublish(newPublish("site=s00")), f.mustPublish(newPublish("site=s00")))
	}
	f.applyResumption(consensus.Resumption{})
	f.stampAndApply(&command{Epoch: 1 << 30})
	gapEnd, lost := ids[1], ids[2]
	gapEnd.Serial.Epoch, lost.Serial.Epoch = ids[2].Serial.Epoch, ids[1].Serial.Epoch
	for range 2 {
		expectEqual(t, "lacksMessage of the end of a gap", false, f.lacksMessage(gapEnd))
		expectEqual(t, "lacksMessage of a reused sequence", true, f.lacksMessage(lost))
		f.archiveAll(2)
	}
}
