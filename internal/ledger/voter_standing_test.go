package ledger

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestOnlyARestartedVoterAdvisesOnAColdStart(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	voter := c.nodes[0]
	c.nodes[1].cutPower()
	c.nodes[2].cutPower()
	c.runFor(2 * adviceDelay)
	if logged := voter.warnings.String(); !strings.Contains(logged, "has lost the leader") || strings.Contains(logged, "cold start") {
		t.Errorf("a voter that keeps running has logged %q, expected only the loss of the leader", logged)
	}
	voter.cutPower()
	voter.startReplica()
	c.runFor(2 * adviceDelay)
	if logged := voter.warnings.String(); !strings.Contains(logged, "a cold start needs every voter") {
		t.Errorf("a restarted voter has logged %q, expected the advice on a cold start", logged)
	}
}
