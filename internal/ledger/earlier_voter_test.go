package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestVoterOnAnEarlierReleaseIsReportedAsUnreachable(t *testing.T) {
	c := newTestCluster(t, Limits{})
	replaced := c.findFollower()
	for _, isEarlierRelease := range []bool{true, false} {
		replaced.cutPower()
		replaced.disk, replaced.isEarlierRelease = store.NewMemFS(), isEarlierRelease
		replaced.startReplica()
		c.runFor(announcementTimeout + time.Second)
		for _, voter := range c.mustCall(&Request{Operation: &HealthQuery{}}).Health.Voters {
			expectEqual(t, "Reachable of "+voter.Name, voter.Name != replaced.name || !isEarlierRelease, voter.Reachable)
		}
	}
}

// Of an upgraded site's voters, one has an empty disk and one is replaced by the second release. Only the third has applied the switch.
func TestSurveyWithoutAnUpgradedReplicaReportsTheSecondReleaseAsUnreachable(t *testing.T) {
	c := newTestCluster(t, Limits{})
	upgraded := c.waitForLeader()
	site, wiped := upgraded.replica.Roster(), c.findFollower()
	upgradedHealth := VoterHealth{Reachable: true, Release: RevisedRelease, MinRelease: upgraded.replica.GetMinRelease()}
	for _, node := range c.nodes {
		node.cutPower()
	}
	wiped.disk = store.NewMemFS()
	wiped.startReplica()
	c.runFor(announcementTimeout + time.Second)
	isSecondReleaseReachable := func(thirdVoter VoterHealth) bool {
		voters := []VoterHealth{
			{Reachable: true, Release: SecondRelease}, {Reachable: true, Release: RevisedRelease, MinRelease: wiped.replica.GetMinRelease()}, thirdVoter,
		}
		MarkIncompatibleVoters(site, voters)
		return voters[0].Reachable
	}
	expectEqual(t, "Reachable while the third voter answers", false, isSecondReleaseReachable(upgradedHealth))
	var symptom error
	if isSecondReleaseReachable(VoterHealth{}) {
		symptom = errors.New("a voter of the second release is reachable, although it ignores the ledger's consensus messages")
	}
	knownbug.ExpectFailure(t, "upgrade5-6", symptom)
}
