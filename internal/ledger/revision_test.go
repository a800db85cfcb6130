package ledger

import (
	"bufio"
	"io"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestVoterChangeThatTheFirstReleaseCountsDifferentlyIsNotProposed(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{})
	leader := c.waitForLeader().replica
	proposalCount := leader.leadership.lastProposal
	response := c.callLeader(&Request{Operation: &SetVoters{Names: []string{"s00-gateway-0", "s00-gateway-1"}}}).getLast()
	expectError(t, response.Err, Invalid, "voters")
	expectEqual(t, "proposals", proposalCount, leader.leadership.lastProposal)
}

func TestUpgradeClosesZonesAfterAnEarlierLossOfHistory(t *testing.T) {
	for _, hasLostHistory := range []bool{false, true} {
		c := startTestCluster(t, Limits{}, roster.Settings{})
		if hasLostHistory {
			c.mustCall(&Request{Operation: &FeedWitness{Site: "s00", Epoch: 1, Head: 1}})
		}
		for _, node := range c.nodes {
			node.dropsAnnouncements = false
		}
		c.runFor(time.Second)
		s := c.waitForLeader().replica.state
		expectEqual(t, "hasRevisedRules", true, s.hasRevisedRules())
		expectEqual(t, "closure of recovery", hasLostHistory, s.zones.findClosure("z1", RecoveryHolder) != nil)
	}
}

func TestEachVoterSoonStoresASnapshotThatEarlierReleasesRefuse(t *testing.T) {
	for _, node := range newTestCluster(t, Limits{}).nodes {
		expectEqual(t, "kind of consensus messages", revisedConsensusMessage, node.replica.getConsensusKind())
		node.cutPower()
		expectEqual(t, "version of the snapshot", revisedSnapshotVersion, readStoredHeader(t, node.disk).Version)
	}
}

// readStoredHeader returns the zero header if disk has no snapshot.
func readStoredHeader(t *testing.T, disk store.FS) snapshotHeader {
	var header snapshotHeader
	_, err := consensus.ReadStored(disk, func(snapshot io.Reader) error {
		r := restorer{source: bufio.NewReader(snapshot)}
		r.readFrames(1, func(reader *codec.Reader) { header = readSnapshotHeader(reader) })
		return r.err
	})
	expectEqual(t, "error", nil, err)
	return header
}
