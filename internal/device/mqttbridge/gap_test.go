package mqttbridge

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestAcknowledgedGapNoticeUnblocksLaterMessages(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.stopNode()
	expired := f.Publish(ledger.Publish{}, []byte("payload"))
	gateways, _ := f.ServeAPI()
	_, err := gateways.Expire(f.Context, expired.String())
	fleettest.RequireSuccess(t, err)
	later := f.Publish(ledger.Publish{}, []byte("payload"))
	robot := f.connectConsumer("#")
	f.startBridge()
	f.startNode()
	if topic := robot.receiveEntry(expired).Topic; topic != "kernwick/device/gaps/s00/test" {
		t.Fatalf("the expired message has the topic %s", topic)
	}
	robot.sendAck(expired.String())
	robot.receiveEntry(later)
}

// startRejectingFixture returns a node that makes a gap of each message of publishRejected, until it restarts.
func startRejectingFixture(t *testing.T, mode CommitMode) *fixture {
	f := startFixture(t, mode)
	f.stopNode()
	f.startRejectingNode()
	return f
}

func (f *fixture) startRejectingNode() {
	f.startNode(kernwick.WithDecoder("text/csv", func(*kernwick.Message) error { return errors.New("unsupported") }))
}

func (f *fixture) publishRejected() message.ID {
	return f.Publish(ledger.Publish{ContentType: "text/csv"}, []byte("payload"))
}

func (f *fixture) stopAndWipeNode() {
	f.stopNode()
	fleettest.RequireSuccess(f.t, os.RemoveAll(filepath.Join(filepath.Dir(f.DeviceConfig), "data")))
}

func (c *consumer) acknowledgeEntries(ids ...message.ID) {
	c.t.Helper()
	for _, id := range ids {
		c.receiveEntry(id)
		c.sendAck(id.String())
	}
}

// acknowledgeGapsAndWipe returns two gaps, each followed by a message. It leaves the node stopped.
func (f *fixture) acknowledgeGapsAndWipe() []message.ID {
	ids := []message.ID{f.publishRejected(), f.Publish(ledger.Publish{}, nil), f.publishRejected(), f.Publish(ledger.Publish{}, nil)}
	// A refusal that is the first receipt would be final.
	f.WaitUntilResolved(ids[3])
	f.stopAndWipeNode()
	f.startRejectingNode()
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.acknowledgeEntries(ids...)
	f.WaitUntilApplied(ids[3])
	f.stopAndWipeNode()
	return ids
}

// acknowledgeRepeatedMessages starts the node, and returns once the receipts of ids are final.
func (f *fixture) acknowledgeRepeatedMessages(ids ...message.ID) {
	robot, later := f.connectConsumer("kernwick/device/messages/#"), f.Publish(ledger.Publish{}, nil)
	f.startNode()
	robot.acknowledgeEntries(append(ids, later)...)
	f.WaitUntilApplied(later)
}

func TestMessageInAPublishedGapIsNotAppliedAfterAWipe(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	ids := f.acknowledgeGapsAndWipe()
	f.acknowledgeRepeatedMessages(ids...)
	if f.GetPeer(ids[0]).Applied || f.GetPeer(ids[2]).Applied {
		t.Error("a message is applied that the consumer skips because of its gap notice")
	}
}

func TestMessageInAPublishedGapIsNotAppliedAfterAWipeOfNodeAndBroker(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.config.HistoryDirectory = t.TempDir()
	ids := f.acknowledgeGapsAndWipe()
	f.killBroker()
	f.startBroker("allow_anonymous true")
	f.acknowledgeRepeatedMessages(ids...)
	if f.GetPeer(ids[0]).Applied || f.GetPeer(ids[2]).Applied {
		t.Error("a message is applied that the consumer skips because of its gap notice")
	}
}

// denyReadingGaps restarts the broker with an ACL that lets the bridge read its status, but not its gap notices.
func (f *fixture) denyReadingGaps() {
	path := filepath.Join(f.t.TempDir(), "acl")
	const rules = "topic readwrite #\nuser bridge\ntopic write #\ntopic read kernwick/device/ack\ntopic read kernwick/device/status\n"
	fleettest.RequireSuccess(f.t, os.WriteFile(path, []byte(rules), 0o600))
	f.killBroker()
	f.startBroker("allow_anonymous true\nacl_file " + path)
	f.bridgeUsername = "bridge"
}

func TestMessageInAPublishedGapIsNotAppliedIfTheBridgeCannotReadGaps(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.config.HistoryDirectory = t.TempDir()
	f.denyReadingGaps()
	ids := f.acknowledgeGapsAndWipe()
	f.acknowledgeRepeatedMessages(ids...)
	if f.GetPeer(ids[0]).Applied || f.GetPeer(ids[2]).Applied {
		t.Error("a message is applied that the consumer skips because of its gap notice")
	}
}

func TestMessageBeforeARetainedPositionIsNotAppliedIfTheBridgeCannotReadGaps(t *testing.T) {
	f := startRejectingFixture(t, CommitOnBroker)
	f.config.HistoryDirectory = t.TempDir()
	f.denyReadingGaps()
	f.checkMessageBeforeARetainedPosition()
}

func TestMessageInAPublishedGapIsNotAppliedAfterTheLossOfEveryHistory(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.config.HistoryDirectory = t.TempDir()
	ids := f.acknowledgeGapsAndWipe()
	f.stopBridge() // The end of its session writes the history, and would create the directory again.
	f.killBroker()
	fleettest.RequireSuccess(t, os.RemoveAll(f.config.HistoryDirectory))
	f.startBroker("allow_anonymous true")
	f.startBridge()
	f.acknowledgeRepeatedMessages(ids...)
	var symptom error
	if f.GetPeer(ids[0]).Applied {
		symptom = errors.New("a message is applied that the consumer skips because of its gap notice")
	}
	knownbug.ExpectFailure(t, "devices4-4", symptom)
}

func TestBridgeForwardsWithAnUnusableHistoryDirectory(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.config.HistoryDirectory = filepath.Join(f.DeviceConfig, "history")
	f.acknowledgeGapsAndWipe()
}

func TestRecoveredMessageBeforeAForwardedEpochIsNotAppliedAfterAWipe(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.config.HistoryDirectory = t.TempDir()
	f.stopAndWipeNode()
	recovered, former := f.Publish(ledger.Publish{}, nil), &session{config: &f.config}
	lost := kernwick.ID{Sender: string(recovered.Sender), Epoch: uint64(recovered.Serial.Epoch) + 1, Sequence: recovered.Serial.Sequence}
	former.gaps.recordEpochChange(kernwick.Cursor{}, lost)
	former.storeHistoryFile(lost.Sender)
	robot := f.connectConsumer("#")
	f.startNode()
	f.startBridge()
	robot.acknowledgeEntries(recovered)
	var cursor kernwick.Cursor
	f.WaitUntil("the node has freed the message", func() bool {
		cursor, _ = f.node.Committed()
		return len(cursor.IDs()) > 0
	})
	fleettest.RequireSuccess(t, f.node.Commit(cursor)) // The node adds its releases to cursor.
	if !strings.Contains(cursor.String(), recovered.String()+":released") {
		t.Errorf("cursor = %s, expected the release of %s", cursor, recovered)
	}
}

func TestStoredHistoryContainsOnlyTheMessagesBetweenForwardedEpochs(t *testing.T) {
	config := &Config{HistoryDirectory: t.TempDir(), Logger: fleettest.NewLogger(t)}
	newID := func(epoch, sequence uint64) kernwick.ID {
		return kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: sequence}
	}
	forwarded, first := []kernwick.ID{newID(2, 3), newID(2, 4), newID(3, 5), newID(6, 6)}, &session{config: config, fleet: "a"}
	var cursor kernwick.Cursor
	for _, id := range forwarded {
		first.gaps.recordEpochChange(cursor, id)
		cursor.Advance(id)
		first.storeHistoryFile(id.Sender)
	}
	restarted, foreign := &session{config: config, fleet: "a"}, &session{config: config, fleet: "b"}
	restarted.loadHistoryFiles()
	foreign.loadHistoryFiles()
	for _, id := range []kernwick.ID{newID(1, 3), newID(2, 5), newID(3, 6), newID(5, 1)} {
		if !restarted.gaps.containsMessage(id) || foreign.gaps.containsMessage(id) {
			t.Errorf("expected %s in the history of its own fleet only", id)
		}
	}
	for _, id := range append(forwarded, newID(6, 7), newID(7, 1)) {
		if restarted.gaps.containsMessage(id) {
			t.Errorf("the history contains %s, which the consumer does not skip unhandled", id)
		}
	}
}

func TestGapHistoryMergesOnlyItsOldestEpochRanges(t *testing.T) {
	const epochCount = maxGapRangeCount + 3
	var history gapHistory
	var cursor kernwick.Cursor
	for epoch := uint64(1); epoch <= epochCount; epoch++ {
		id := kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: epoch}
		history.recordEpochChange(cursor, id)
		cursor.Advance(id)
	}
	for epoch := uint64(1); epoch < epochCount; epoch++ {
		hasForwarded := history.containsMessage(kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: epoch})
		if hasTail := history.containsMessage(kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: epoch + 1}); !hasTail || hasForwarded != (epoch <= 3) {
			t.Errorf("epoch %d: hasForwarded = %t and hasTail = %t", epoch, hasForwarded, hasTail)
		}
	}
}

func TestAcknowledgedGapNoticeDoesNotAdvanceANewConsumer(t *testing.T) {
	f := startRejectingFixture(t, CommitOnAck)
	rejected, later, robot := f.publishRejected(), f.Publish(ledger.Publish{}, nil), f.connectConsumer("#")
	f.startBridge()
	robot.acknowledgeEntries(rejected, later)
	properties := f.connectConsumer("kernwick/device/gaps/#").receiveEntry(rejected).Properties.User
	if properties.Get("epoch") != "0" || properties.Get("sequence") != "0" {
		t.Errorf("the retained notice has the properties %v, expected epoch and sequence 0", properties)
	}
}

func TestMessageBeforeARetainedPositionIsNotAppliedAfterAWipe(t *testing.T) {
	startRejectingFixture(t, CommitOnBroker).checkMessageBeforeARetainedPosition()
}

func (f *fixture) checkMessageBeforeARetainedPosition() {
	earlier, rejected, robot := f.Publish(ledger.Publish{}, nil), f.publishRejected(), f.connectConsumer("#")
	stopBridge := f.startBridge()
	robot.acknowledgeEntries(earlier, rejected)
	stopBridge()
	f.stopAndWipeNode()
	f.config.CommitMode = CommitOnAck
	f.startBridge()
	f.acknowledgeRepeatedMessages(earlier, rejected)
	if f.GetPeer(earlier).Applied {
		f.t.Error("a message is applied that a new consumer skips because of the retained notice")
	}
}

func TestBridgeForwardsWithoutReadAccessToItsOwnTopics(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	path := filepath.Join(t.TempDir(), "acl")
	fleettest.RequireSuccess(t, os.WriteFile(path, []byte("topic write #\ntopic read kernwick/device/ack\ntopic read kernwick/device/messages/#\n"), 0o600))
	f.killBroker()
	f.startBroker("allow_anonymous true\nacl_file " + path)
	f.stopNode()
	f.startBridge()
	f.acknowledgeRepeatedMessages()
}

func TestGapHistoryMergesOnlyItsOldestRanges(t *testing.T) {
	const gapCount = 2 * maxGapRangeCount
	var history gapHistory
	for sequence := uint64(2); sequence <= 2*gapCount; sequence += 2 {
		history.recordGap(kernwick.ID{Sender: "s/a", Epoch: 2, Sequence: sequence, GapStart: sequence})
	}
	for sequence := uint64(1); sequence <= 2*gapCount+1; sequence++ {
		expected := sequence%2 == 0 || sequence > 1 && sequence < 2*(gapCount-maxGapRangeCount+1)
		if actual := history.containsMessage(kernwick.ID{Sender: "s/a", Epoch: 2, Sequence: sequence}); actual != expected {
			t.Errorf("containsMessage of sequence %d = %t, expected %t", sequence, actual, expected)
		}
	}
}

func TestCommitsAreDurableBeforeAGapNoticeIsPublished(t *testing.T) {
	f := startRejectingFixture(t, CommitOnAck)
	handled, gap := f.Publish(ledger.Publish{}, nil), f.publishRejected()
	f.WaitUntilResolved(gap)
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.acknowledgeEntries(handled)
	robot.receiveEntry(gap)
	dataDirectory, crashImage := filepath.Join(filepath.Dir(f.DeviceConfig), "data"), filepath.Join(t.TempDir(), "data")
	fleettest.RequireSuccess(t, os.CopyFS(crashImage, os.DirFS(dataDirectory)))
	f.stopAndWipeNode()
	fleettest.RequireSuccess(t, os.Rename(crashImage, dataDirectory))
	f.startRejectingNode()
	if cursor, _ := f.node.Committed(); len(cursor.Select(string(handled.Sender)).IDs()) == 0 {
		t.Errorf("the commit of %s was not durable before the gap notice, so the bridge would release it", handled)
	}
}

func TestRestartedBridgePublishesNoCopyOfAWaitingNoticeWithoutItsPosition(t *testing.T) {
	f := startRejectingFixture(t, CommitOnAck)
	gap, robot := f.publishRejected(), f.connectConsumer("#")
	stopBridge := f.startBridge()
	robot.receiveEntry(gap)
	stopBridge()
	robot = f.connectConsumer("#")
	f.startBridge()
	for range 4 { // The first is the retained notice.
		if robot.receiveEntry(gap).Properties.User.Get("sequence") == "0" {
			t.Fatal("the consumer got a copy that it skips, and whose acknowledgement commits the notice")
		}
	}
}

func TestSkippedTailGetsOneGapNoticeInTheRecoveredEpoch(t *testing.T) {
	config := &Config{HistoryDirectory: t.TempDir(), Logger: fleettest.NewLogger(t)}
	newID := func(epoch, sequence uint64) kernwick.ID {
		return kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: sequence}
	}
	first, restarted := &session{config: config}, &session{config: config}
	first.gaps.recordEpochChange(kernwick.NewCursor(newID(1, 1)), newID(2, 2))
	for sequence := uint64(1); sequence <= 3; sequence++ {
		first.gaps.recordRecoveredMessage(newID(1, sequence))
	}
	first.storeHistoryFile("s/a")
	restarted.loadHistoryFiles()
	expected := kernwick.ID{Sender: "s/a", Epoch: 9, Sequence: 3, GapStart: 2, GapExpired: true}
	if notice, isDue := restarted.gaps.findRecoveredGap(newID(9, 4)); !isDue || notice.ID != expected {
		t.Errorf("notice = %#v, expected %#v", notice.ID, expected)
	}
	restarted.gaps.clearRecoveredTail(newID(9, 4))
	if _, isDue := restarted.gaps.findRecoveredGap(newID(10, 5)); isDue {
		t.Error("the notice is due again in a later epoch")
	}
}

func TestGapNoticeOfASkippedTailPrecedesTheNextMessage(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.config.HistoryDirectory = t.TempDir()
	gateways, _ := f.ServeAPI()
	// The node has no entry with this sequence.
	published, err := gateways.Publish(f.Context, client.Publication{Sender: string(fleettest.Sender), To: "name=gateway"})
	fleettest.RequireSuccess(t, err)
	skipped, err := message.ParseID(published.ID)
	fleettest.RequireSuccess(t, err)
	former, sequence := &session{config: &f.config}, skipped.Serial.Sequence
	former.gaps.getFile(string(skipped.Sender)).RecoveredTail = recoveredTail{sequence, sequence, uint64(skipped.Serial.Epoch) - 1}
	former.storeHistoryFile(string(skipped.Sender))
	next, robot := f.Publish(ledger.Publish{}, []byte("payload")), f.connectConsumer("#")
	f.startBridge()
	if topic := robot.receiveEntry(skipped).Topic; topic != "kernwick/device/gaps/s00/test" {
		t.Fatalf("the notice has the topic %s", topic)
	}
	robot.sendAck(skipped.String())
	robot.acknowledgeEntries(next)
	f.WaitUntilApplied(next)
}

func TestLateAcknowledgementOfASkippedCopyCommitsNoRepeatedNotice(t *testing.T) {
	fleettest.RequireSuccess(t, checkLateAcknowledgement(t, func(skipped *paho.Publish) string { return skipped.Properties.User.Get("id") }))
}

func TestLateAcknowledgementWithTheIDOfASkippedPayloadCommitsNoRepeatedNotice(t *testing.T) {
	knownbug.ExpectFailure(t, "clients5-5", checkLateAcknowledgement(t, readPayloadID))
}

// checkLateAcknowledgement returns an error if the acknowledgement of a skipped copy, with the result of readID, commits the repeated notice.
func checkLateAcknowledgement(t *testing.T, readID func(*paho.Publish) string) error {
	const repetitionCount = 20
	f := startFixture(t, CommitOnAck)
	gap, later := f.publishRejected(), f.Publish(ledger.Publish{}, nil)
	f.WaitUntilResolved(later)
	f.stopAndWipeNode()
	f.startRejectingNode()
	robot := f.connectConsumer("#")
	stopBridge := f.startBridge()
	robot.acknowledgeEntries(gap, later)
	f.WaitUntilApplied(later)
	stopBridge()
	f.stopAndWipeNode()

	robot = f.connectConsumer("#")
	skipped := robot.receiveEntry(gap)
	if sequence := skipped.Properties.User.Get("sequence"); sequence != "0" {
		t.Fatalf("the retained copy has the sequence %s, expected 0", sequence)
	}
	_, err := robot.client.Unsubscribe(f.Context, &paho.Unsubscribe{Topics: []string{"#"}})
	fleettest.RequireSuccess(t, err)
	observer := f.connectConsumer("#")
	observer.receiveEntry(gap)
	f.startRejectingNode()
	f.startBridge()
	for sequence := "0"; sequence == "0"; {
		sequence = observer.receiveEntry(gap).Properties.User.Get("sequence")
	}
	robot.sendAck(readID(skipped))
	for range len(observer.entries) + repetitionCount {
		select {
		case received := <-observer.entries:
			if received.Properties.User.Get("id") == later.String() {
				return errors.New("the acknowledgement of the skipped copy committed a notice that the consumer did not receive")
			}
		case <-f.Context.Done():
			t.Fatalf("timeout while waiting for %s or %s", gap, later)
		}
	}
	return nil
}
