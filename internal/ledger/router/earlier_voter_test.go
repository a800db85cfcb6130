package router

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestSurveyOfAnUpgradedSiteReportsAVoterOnAnEarlierReleaseAsUnreachable(t *testing.T) {
	f := newFixture(t)
	// Only a ledger with the revised rules records edits.
	f.router.config.Directory.Get(testSite).AddEdits(roster.Edit{Epoch: 1})
	started := f.startCall(&ledger.HealthQuery{IsSurvey: true})
	callID, _ := f.requireCall(f.voters[1])
	// The first release ignores IsSurvey, and rejects the query because it does not lead.
	f.sendReply(f.voters[1], callID, newErrorResponse(ledger.NotLeader))
	f.runFor(surveyTimeout)
	f.requireCodes(started, success)
	var symptom error
	if voter := started.responses[0].Health.Voters[1]; voter.Reachable {
		symptom = fmt.Errorf("%s is reachable, although its release ignores the ledger's consensus messages", voter.Name)
	}
	knownbug.ExpectFailure(t, "upgrade5-6", symptom)
}
