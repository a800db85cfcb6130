package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
)

func TestVoterProofNeedsALinkThatPrecedesAnOldProbe(t *testing.T) {
	for name, test := range map[string]struct {
		linkAge, leaderPause            time.Duration
		isVoterRestarted, isForOtherRun bool
		expected                        bool
	}{
		"old link":                          {linkAge: 4 * time.Second, expected: true},
		"new link":                          {linkAge: 2 * time.Second},
		"link from the pause of the leader": {linkAge: 10 * time.Second, leaderPause: time.Minute},
		"link from before that pause":       {linkAge: 70 * time.Second, leaderPause: time.Minute, expected: true},
		"restarted voter":                   {linkAge: 4 * time.Second, isVoterRestarted: true},
		"request of an earlier run":         {linkAge: 4 * time.Second, isForOtherRun: true},
	} {
		c := newTestCluster(t, protocol.Limits{})
		c.runFor(20 * time.Second)
		leader, voter := c.waitForLeader(), c.nodes[0]
		if voter == leader {
			voter = c.nodes[1]
		}
		now, voterTime := leader.getTime(), voter.getTime().Add(test.leaderPause)
		voterID, requesterID := voter.replica.group.RunID(), leader.replica.group.RunID()
		if test.isVoterRestarted {
			voterID++
		}
		if test.isForOtherRun {
			requesterID++
		}
		answer := codec.AppendUint(codec.AppendUint([]byte{protocol.ProofAnswerMessage}, voterID), voterTime)
		answer = codec.AppendUint(codec.AppendUint(codec.AppendUint(answer, requesterID), now), voterTime.Add(-test.linkAge))
		upper := leader.replica.clock.GetUpper(now)
		ledgertest.ExpectEqual(t, name+": error", nil, leader.replica.HandleMessage(now, voter.name, answer))
		ledgertest.ExpectEqual(t, name+": is accepted", test.expected, leader.replica.clock.Proofs.ProvenAt != monotonic.Time(0))
		if added := time.Duration(leader.replica.clock.GetUpper(now) - upper); added < test.leaderPause-100*time.Millisecond {
			t.Errorf("%s: the upper clock gains %v, expected about %v", name, added, test.leaderPause)
		}
	}
}
