package ledger

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// newArchivingCluster returns a cluster that archives every message, in pages of four.
func newArchivingCluster(t *testing.T) *testCluster {
	t.Parallel()
	return newTestCluster(t, protocol.Limits{MessageCacheBytes: 1})
}

// publishAndArchive publishes distinct messages. 100 of them cause a snapshot.
func (c *testCluster) publishAndArchive(count int) (ids []message.ID) {
	const payloadBytes = 512
	for range count {
		request := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) {
			p.Retention, p.Payload = time.Hour, binary.LittleEndian.AppendUint64(make([]byte, payloadBytes-8), c.random.Uint64())
			p.Size, p.Digest = payloadBytes, message.ComputeDigest(p.Payload)
		}, ledgertest.MakeAnswerAdder(c.waitForLeader().replica.state.SiteTable))
		ids = append(ids, c.mustCall(&protocol.Request{Operation: request}).Status.ID)
	}
	c.waitUntil("all messages are archived", func() bool { return len(c.waitForLeader().replica.state.Entries) == 0 })
	c.runFor(2 * time.Second)
	return ids
}

func (c *testCluster) findFollower() *testNode {
	leader := c.waitForLeader()
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader })]
}

// waitUntilEqual waits until all nodes vote and have the same snapshot.
func (c *testCluster) waitUntilEqual() {
	c.t.Helper()
	c.waitUntil("all replicas have applied the same entries", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			return n.replica.hasFailed() || !n.replica.GetProgress(n.getTime()).IsCurrent || n.replica.AppliedIndex() != c.nodes[0].replica.AppliedIndex()
		})
	})
	expected := ledgertest.SerializeView(c.t, c.nodes[0].replica.state.CaptureSnapshot())
	for _, node := range c.nodes[1:] {
		ledgertest.ExpectEqual(c.t, "equal snapshot on "+node.name, true, bytes.Equal(expected, ledgertest.SerializeView(c.t, node.replica.state.CaptureSnapshot())))
	}
}

func (n *testNode) listPageFiles() []string {
	names, err := n.disk.List()
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return !store.IsSegmentName(voterrecord.FormatLogName(1)+voterrecord.LogSeparator+voterrecord.PageLogName, name)
	})
}

func (c *testCluster) expectDeliveredCounts(ids []message.ID, expected int) {
	c.t.Helper()
	for _, id := range ids {
		ledgertest.ExpectEqual(c.t, "delivered count", expected, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Targets.Delivered)
	}
}

func TestReturningVoterFetchesOnlyThePagesThatItLacks(t *testing.T) {
	c := newArchivingCluster(t)
	c.publishAndArchive(1200)
	follower := c.findFollower()
	storedCount := follower.replica.pages.CountPages()
	follower.cutPower()
	c.publishAndArchive(300)
	c.publishAndArchive(300)
	follower.startReplica()
	c.waitUntil("the follower fetches pages", func() bool { return follower.replica.fetch != nil })
	// The 600 new messages also complete the last page of the archive and of both feeds.
	if count := len(follower.replica.fetch.remaining); count == 0 || count > storedCount/2+3 {
		t.Errorf("the follower fetches %d pages, expected about half of the %d of its 1200 messages", count, storedCount)
	}
	c.waitUntilEqual()
	c.waitUntil("the follower has counted its references", func() bool { return !follower.replica.IsCountingReferences() })
	ledgertest.ExpectEqual(t, "references to payloads", c.waitForLeader().payloads, follower.payloads)
}

func TestVoterRecoversFromDamagedPages(t *testing.T) {
	for name, damage := range map[string]func(n *testNode, backup *store.MemFS){
		"wiped disk":        func(n *testNode, _ *store.MemFS) { n.disk = store.NewMemFS() },
		"restored disk":     func(n *testNode, backup *store.MemFS) { n.disk = backup },
		"unreadable sector": func(n *testNode, _ *store.MemFS) { n.disk.SetUnreadable(n.listPageFiles()[0], 512) },
		"deleted file":      func(n *testNode, _ *store.MemFS) { _ = n.disk.Remove(n.listPageFiles()[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newArchivingCluster(t)
			ids := c.publishAndArchive(40)
			damaged := c.waitForLeader()
			backup := damaged.disk.Clone()
			c.mergeFact(ledgertest.NewFact(ids[39], receipt.Delivered, 1, ledgertest.Robot0))
			c.publishAndArchive(600)
			for _, node := range c.nodes {
				node.cutPower()
			}
			damage(damaged, backup)
			for _, node := range c.nodes {
				node.startReplica()
			}
			c.recoverIfRequired()
			c.waitUntilEqual()
			c.expectDeliveredCounts(ids, 1)
		})
	}
}

func TestLeaderThatCannotReadAPageAnswersNothingAndReopens(t *testing.T) {
	c := newArchivingCluster(t)
	ids := c.publishAndArchive(40)
	c.publishAndArchive(300)
	damaged := c.waitForLeader()
	damaged.disk.SetUnreadable(damaged.listPageFiles()[0], 0)
	// Every voter needs the page to apply this command.
	log := damaged.submitRequest(&protocol.Request{Operation: &protocol.Expire{ID: ids[0]}})
	c.waitUntil("the request fails", func() bool { return len(log.responses) > 0 })
	ledgertest.ExpectError(t, log.getLast().Err, protocol.NotLeader, "")
	c.waitUntilEqual()
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "expired", true, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: ids[0]}}).Status.Expired)
	leakedCount := 0
	for digest, count := range c.nodes[(slices.Index(c.nodes, damaged)+1)%3].payloads {
		ledgertest.ExpectEqual(t, "keeps each retained payload", true, damaged.payloads[digest] >= count)
		leakedCount += damaged.payloads[digest] - count
	}
	ledgertest.ExpectEqual(t, "leaks only the references of unreadable pages", true, leakedCount < len(ids))
}

func TestSnapshotIsNotStoredBeforeItsPagesAreDurable(t *testing.T) {
	c := newArchivingCluster(t)
	ids := c.publishAndArchive(40)
	follower, random, checkedCount := c.findFollower(), rand.NewChaCha8([32]byte{1}), 0
	checkCrash := func(operation store.Operation, _ string) {
		if operation != store.OperationSyncDirectory {
			return
		}
		for range 4 {
			crashed := &testNode{cluster: c, name: follower.name, disk: follower.disk.Clone().Crash(random), isIsolated: true}
			if header := readStoredHeader(t, crashed.disk); header.Scalars.LastNumber > 0 {
				crashed.startReplica()
				crashed.replica.Advance(crashed.getTime())
				ledgertest.ExpectEqual(t, "snapshot is usable after a crash", true, crashed.replica.state.CountMessages() >= len(ids))
				checkedCount++
			}
		}
	}
	follower.disk.SetHook(checkCrash)
	c.publishAndArchive(600)
	follower.cutPower()
	follower.disk = store.NewMemFS()
	follower.disk.SetHook(checkCrash)
	follower.startReplica()
	c.waitUntilEqual()
	ledgertest.ExpectEqual(t, "a crash followed a snapshot", true, checkedCount > 0)
}

func TestPagesSurviveFailedSyncs(t *testing.T) {
	c := newArchivingCluster(t)
	ids := c.publishAndArchive(300)
	follower := c.findFollower()
	for range 3 {
		follower.disk.SetSyncError(syscall.EIO)
		c.publishAndArchive(100)
		follower.disk.SetSyncError(nil)
		c.publishAndArchive(100)
	}
	c.waitUntilEqual()
	for _, node := range c.nodes {
		node.cutPower()
		if node != follower {
			node.disk = store.NewMemFS()
		}
		node.startReplica()
	}
	c.recoverIfRequired()
	c.expectDeliveredCounts(ids, 0)
}

func TestWatchesFollowArchivedMessages(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{MessageCacheBytes: 1, History: time.Second})
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot", func(p *protocol.Publish) { p.Retention, p.Subject = 10*time.Second, "map" })}).Status.ID
	status := c.callLeader(&protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true}})
	c.publishAndArchive(0)
	outcomes := c.callLeader(&protocol.Request{Operation: &protocol.StatusQuery{Watch: true, Sender: &protocol.SenderQuery{Sender: ledgertest.TestSender}}})
	ledgertest.ExpectEqual(t, "first outcome", protocol.OutcomePending, outcomes.getLast().Sender.Messages[0].Outcome)

	c.mergeFact(ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
	c.waitUntil("the receipt is reported", func() bool { return status.getLast().Status.Targets.Delivered == 1 })
	c.mergeFact(ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.AllRobots...))
	c.waitUntil("the outcome is reported", func() bool { return outcomes.getLast().Sender.Messages[0].Outcome == protocol.OutcomeComplete })
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot", func(p *protocol.Publish) { p.Subject = "map" })})
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "superseded", true, status.getLast().Status.Superseded)
	c.waitUntil("the watch ends", func() bool { return status.getLast().Err != nil })
	ledgertest.ExpectError(t, status.getLast().Err, protocol.Gone, "id")
}

func TestPurgedPagesLeaveTheDisk(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{MessageCacheBytes: 1, History: time.Second})
	var counts []int
	for range 8 {
		for _, id := range c.publishAndArchive(300) {
			c.mustCall(&protocol.Request{Operation: &protocol.Expire{ID: id}})
		}
		counts = append(counts, c.waitForLeader().replica.pages.CountPages())
	}
	if counts[7] > counts[3]*3/2 {
		t.Errorf("the counts of pages are %v, expected them to stop growing", counts)
	}
}

func TestFetchOfPagesSurvivesLossAndAChangeOfLeader(t *testing.T) {
	c := newArchivingCluster(t)
	ids := c.publishAndArchive(300)
	c.publishAndArchive(300)
	for _, interrupt := range []func(leader *testNode){
		func(leader *testNode) {
			leader.isIsolated = true
			c.runFor(50 * time.Millisecond)
			leader.isIsolated = false
		},
		func(leader *testNode) { leader.replica.HandleCongestion(leader.getTime()) },
		func(leader *testNode) { leader.disk.SetUnreadable(leader.listPageFiles()[0], 0) },
	} {
		c.runFor(time.Second)
		leader, follower := c.waitForLeader(), c.findFollower()
		follower.disk = store.NewMemFS()
		follower.startReplica()
		c.waitUntil("the follower fetches pages", func() bool { return follower.replica.fetch != nil })
		interrupt(leader)
		c.runFor(time.Second)
		c.waitUntil("the leader has reopened its files", func() bool { return !leader.replica.hasFailed() })
		c.recoverIfRequired() // A leader that loses a page is the second voter without its log.
		c.waitUntilEqual()
		c.expectDeliveredCounts(ids, 0)
	}
}

func TestSnapshotFollowsTheArchivalOfItsMessages(t *testing.T) {
	c := newArchivingCluster(t)
	c.publishAndArchive(100)
	follower := c.findFollower()
	follower.cutPower()
	follower.isIsolated = true
	follower.startReplica()
	c.runStep()
	ledgertest.ExpectEqual(t, "memory of the recent messages in the snapshot", 0, follower.replica.snapshotMemoryBytes)
	ledgertest.ExpectEqual(t, "messages", 100, follower.replica.state.CountMessages())
}

func readStoredHeader(t *testing.T, disk store.FS) fsm.SnapshotHeader {
	var header fsm.SnapshotHeader
	_, err := consensus.ReadStored(voterrecord.SelectLog(disk, voterrecord.FormatLogName(1)), func(snapshot io.Reader) error {
		r := messages.Restorer{Source: bufio.NewReader(snapshot)}
		r.ReadFrames(1, func(reader *codec.Reader) { header = fsm.ReadSnapshotHeader(reader) })
		return r.Err
	})
	ledgertest.ExpectEqual(t, "error", nil, err)
	return header
}

func TestNextLeaderFinishesARemoval(t *testing.T) {
	c := newArchivingCluster(t)
	ids := c.publishAndArchive(200)
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0"}})
	former := c.waitForLeader()
	ledgertest.ExpectEqual(t, "unfinished removal", true, former.replica.HasUnfinishedRemoval())
	former.cutPower()
	c.waitUntil("the removal is finished", func() bool { return !c.waitForLeader().replica.HasUnfinishedRemoval() })
	statistics := c.waitForLeader().replica.state.ComputeMessageStatistics(0)
	ledgertest.ExpectEqual(t, "pending messages", 0, statistics[message.Normal].PendingCount+statistics[message.Safety].PendingCount)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeFailed, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: ids[len(ids)-1]}}).Status.Outcome)
}
