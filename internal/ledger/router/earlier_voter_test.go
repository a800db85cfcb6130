package router

import (
	"testing"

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
	if voter := started.responses[0].Health.Voters[1]; voter.Reachable {
		t.Errorf("%s is reachable, although its release ignores the ledger's consensus messages", voter.Name)
	}
}

func TestSurveyComparesEachReleaseWithTheLedgersRules(t *testing.T) {
	describeVoter := func(release, minRelease ledger.Release) ledger.Response {
		return ledger.Response{Health: &ledger.Health{Voters: []ledger.VoterHealth{{Reachable: true, Release: release, MinRelease: minRelease}}}}
	}
	firstRelease, secondRelease := newErrorResponse(ledger.NotLeader), describeVoter(0, 0)
	for name, test := range map[string]struct {
		hasSettings bool
		minRelease  ledger.Release
		reply       ledger.Response
		isReachable bool
	}{
		"first release, first rules":    {false, ledger.FirstRelease, firstRelease, true},
		"first release, new site":       {true, ledger.FirstRelease, firstRelease, false},
		"second release, second rules":  {true, ledger.SecondRelease, secondRelease, true},
		"second release, revised rules": {true, ledger.RevisedRelease, secondRelease, false},
		"empty disk, revised rules":     {true, ledger.RevisedRelease, describeVoter(ledger.RevisedRelease, ledger.FirstRelease), true},
	} {
		f := newFixture(t)
		if test.hasSettings {
			f.router.config.Directory.Get(testSite).Settings.RobotClasses = []string{"robot"}
		}
		started := f.startCall(&ledger.HealthQuery{IsSurvey: true})
		for index, reply := range []ledger.Response{describeVoter(ledger.RevisedRelease, test.minRelease), test.reply} {
			callID, _ := f.requireCall(f.voters[index])
			f.sendReply(f.voters[index], callID, reply)
		}
		f.runFor(surveyTimeout)
		f.requireCodes(started, success)
		if voters := started.responses[0].Health.Voters; !voters[0].Reachable || voters[1].Reachable != test.isReachable {
			t.Errorf("%s: voters are %+v, expected Reachable true for the first and %t for the second", name, voters, test.isReachable)
		}
	}
}
