package consensus

import (
	"testing"
	"time"
)

func TestTwoAddedVotersStartVotingTogether(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3, spareCount: 2})
	c.commitEntries(50)
	c.nodes[4].jobDuration = 300 * time.Millisecond
	var desired []Voter
	for _, voter := range c.nodes {
		desired = append(desired, Voter{Name: voter.name})
	}
	mustSucceed(leader.proposeVoters(desired))
	c.waitUntil("a voter is added", 10*time.Second, func() bool { return len(leader.group.Voters()) > 3 })
	slow := leader.group.replica.getMembers().findByName(c.nodes[4].name)
	if leader.group.replica.getMatchIndex(max(slow.learnerID, slow.voterID)) < 50 {
		t.Error("there are 4 voters while the fifth still lacks the log")
	}
	c.waitUntil("both are added", 10*time.Second, func() bool { return len(leader.group.Voters()) == 5 })
}
