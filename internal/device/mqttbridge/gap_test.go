package mqttbridge

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestAcknowledgedGapNoticeUnblocksLaterMessages(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	f.stopNode()
	expired := f.Publish(protocol.Publish{}, []byte("payload"))
	gateways, _ := f.ServeAPI()
	_, err := gateways.Expire(f.Context, expired.String())
	fleettest.RequireSuccess(t, err)
	later := f.Publish(protocol.Publish{}, []byte("payload"))
	robot := f.connectConsumer("#")
	f.startBridge()
	f.startNode()
	notice := robot.receiveEntry(expired)
	if notice.Topic != "kernwick/device/gaps/s00/test" {
		t.Fatalf("the expired message has the topic %s", notice.Topic)
	}
	robot.sendAck(notice.Properties.User.Get("id"))
	robot.receiveEntry(later)
}

// startRejectingNode starts a node that makes a gap of each message of publishRejected.
func (f *fixture) startRejectingNode() {
	f.startNode(kernwick.WithDecoder("text/csv", func(*kernwick.Message) error { return errors.New("unsupported") }))
}

func (f *fixture) publishRejected() message.ID {
	return f.Publish(protocol.Publish{ContentType: "text/csv"}, []byte("payload"))
}

func (f *fixture) stopAndWipeNode() {
	f.stopNode()
	fleettest.RequireSuccess(f.t, os.RemoveAll(filepath.Join(filepath.Dir(f.DeviceConfig), "data")))
}

// storedCursors is the database of a consumer that handles each entry once. It has the property cursor of each sender.
type storedCursors map[string]kernwick.Cursor

// consumeThrough follows the manual until it has handled last, and returns the IDs that it has handled.
func (c *consumer) consumeThrough(stored storedCursors, last message.ID) (handled []string) {
	c.t.Helper()
	for !slices.Contains(handled, last.String()) {
		select {
		case received := <-c.entries:
			id, err := kernwick.ParseID(received.Properties.User.Get("id"))
			fleettest.RequireSuccess(c.t, err)
			cursor := stored[id.Sender]
			if !cursor.Covers(id) {
				fleettest.RequireSuccess(c.t, cursor.UnmarshalText([]byte(received.Properties.User.Get("cursor"))))
				stored[id.Sender], handled = cursor, append(handled, id.String())
			}
			c.sendAck(cursor.String())
		case <-c.Context.Done():
			c.t.Fatalf("timeout while waiting for %s", last)
		}
	}
	return handled
}

func TestMessageInAGapOfTheConsumerIsNotAppliedAfterTheLossOfNodeBridgeAndBroker(t *testing.T) {
	f, stored := startFixture(t, CommitOnAck), storedCursors{}
	ids := []message.ID{f.publishRejected(), f.Publish(protocol.Publish{}, nil), f.publishRejected(), f.Publish(protocol.Publish{}, nil)}
	// A refusal that is the first receipt would be final.
	f.WaitUntilResolved(ids[3])
	f.stopAndWipeNode()
	f.startRejectingNode()
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.consumeThrough(stored, ids[3])
	f.WaitUntilApplied(ids[3])
	f.stopBridge()
	f.stopAndWipeNode()
	f.killBroker()

	f.startBroker("allow_anonymous true")
	robot, later := f.connectConsumer("#"), f.Publish(protocol.Publish{}, nil)
	f.startNode()
	f.startBridge()
	if handled := robot.consumeThrough(stored, later); len(handled) != 1 {
		t.Errorf("the consumer handled %s again", handled)
	}
	f.WaitUntilApplied(later)
	if f.GetPeer(ids[0]).Applied || f.GetPeer(ids[2]).Applied {
		t.Error("a message is applied that the consumer skips because of its gap notice")
	}
}

// The consumer sends the same bytes for a message that it handles and for one that it skips as not above its position.
func TestBareAcknowledgementOfASkippedRepetitionIsNotApplied(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	missed := f.publishRejected()
	f.WaitUntilResolved(missed)
	f.stopAndWipeNode()
	f.startRejectingNode()
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.sendAck(robot.receiveEntry(missed).Properties.User.Get("id"))
	f.stopBridge()
	f.stopAndWipeNode()

	robot, later := f.connectConsumer("#"), f.Publish(protocol.Publish{}, nil)
	f.startNode()
	f.startBridge()
	for _, id := range []message.ID{missed, later} {
		robot.sendAck(robot.receiveEntry(id).Properties.User.Get("id"))
	}
	f.WaitUntilApplied(later)
	var symptom error
	if f.GetPeer(missed).Applied {
		symptom = errors.New("a message is applied that the consumer skips because of its gap notice")
	}
	knownbug.ExpectFailure(t, "bare-id", symptom)
}

func TestStoredCursorAppliesWhatTheConsumerHandledBeforeAWipe(t *testing.T) {
	f, stored := startFixture(t, CommitOnAck), storedCursors{}
	robot, handled := f.connectConsumer("#"), f.Publish(protocol.Publish{}, nil)
	f.startBridge()
	var cursor kernwick.Cursor
	fleettest.RequireSuccess(t, cursor.UnmarshalText([]byte(robot.receiveEntry(handled).Properties.User.Get("cursor"))))
	stored[string(handled.Sender)] = cursor
	f.stopAndWipeNode()
	later := f.Publish(protocol.Publish{}, nil)
	f.startNode()
	robot.consumeThrough(stored, later)
	f.WaitUntilApplied(handled)
}

func TestSkippedAcknowledgementFreesAMessageWithoutApplyingIt(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	robot, skipped, later := f.connectConsumer("#"), f.Publish(protocol.Publish{}, nil), f.Publish(protocol.Publish{}, nil)
	f.startBridge()
	robot.receiveEntry(skipped)
	robot.sendAck(skipped.String() + ":skipped")
	robot.consumeThrough(storedCursors{string(skipped.Sender): kernwick.NewCursor(parseID(t, skipped.String()+":skipped"))}, later)
	f.WaitUntilApplied(later)
	if peer := f.GetPeer(skipped); peer.State != protocol.PeerDelivered || peer.Applied {
		t.Errorf("the skipped message has the state %+v", peer)
	}
}

func parseID(t *testing.T, text string) kernwick.ID {
	id, err := kernwick.ParseID(text)
	fleettest.RequireSuccess(t, err)
	return id
}

// A reset consumer has no copy of an acknowledged notice to skip, so no late acknowledgement can commit the repeated one.
func TestResetConsumerGetsAGapNoticeOnlyFromTheBridge(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	gap, later := f.publishRejected(), f.Publish(protocol.Publish{}, nil)
	f.WaitUntilResolved(later)
	f.stopAndWipeNode()
	f.startRejectingNode()
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.consumeThrough(storedCursors{}, later)
	f.WaitUntilApplied(later)
	f.stopBridge()
	f.stopAndWipeNode()

	robot = f.connectConsumer("#")
	f.startRejectingNode()
	f.startBridge()
	if notice := robot.receiveEntry(gap); notice.Retain || notice.Properties.User.Get("sequence") != "1" {
		t.Errorf("the first notice is the retained copy %s", notice)
	}
	if handled := robot.consumeThrough(storedCursors{}, later); len(handled) != 2 {
		t.Errorf("the consumer handled %s, expected the notice and the message", handled)
	}
}

func TestSkipOfALaterEntryDoesNotAnswerTheOutstandingOne(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	robot, ids := f.connectConsumer("#"), []message.ID{f.Publish(protocol.Publish{}, nil), f.Publish(protocol.Publish{}, nil), f.Publish(protocol.Publish{}, nil)}
	f.startBridge()
	robot.receiveEntry(ids[0])
	robot.sendAck(ids[1].String() + ":skipped")
	robot.sendAck(ids[0].String())
	cursor := robot.receiveEntry(ids[2]).Properties.User.Get("cursor")
	robot.sendAck(cursor)
	f.WaitUntilApplied(ids[2])
	if !f.GetPeer(ids[0]).Applied || f.GetPeer(ids[1]).Applied || !strings.Contains(cursor, ids[1].String()+":skipped") {
		t.Errorf("the peers are %+v and %+v, and the cursor is %s; expected the first applied and the second skipped", f.GetPeer(ids[0]), f.GetPeer(ids[1]), cursor)
	}
}

func TestCursorKeepsTheEntriesOfAnEarlierSession(t *testing.T) {
	f, stored := startFixture(t, CommitOnAck), storedCursors{}
	robot := f.connectConsumer("#")
	var last message.ID
	for range 2 {
		f.Publish(protocol.Publish{}, nil)
		last = f.Publish(protocol.Publish{}, nil)
		f.startBridge()
		robot.consumeThrough(stored, last)
		f.WaitUntilApplied(last)
		f.stopBridge()
	}
	if expected := last.String() + ":handled=1-4@" + f.node.Membership(); stored[fleettest.Sender].String() != expected {
		t.Errorf("the stored cursor is %s, expected %s", stored[fleettest.Sender], expected)
	}
}

func TestRetainedNoticeCoversTheUnreadOnesThatItReplaces(t *testing.T) {
	f := startFixture(t, CommitOnBroker)
	f.stopNode()
	f.startRejectingNode()
	var last message.ID
	for range 2 {
		f.publishRejected()
		last = f.publishRejected()
		f.startBridge()
		f.WaitUntil("the broker has the notice", func() bool {
			committed, _ := f.node.Committed()
			return committed.Covers(parseID(t, last.String()))
		})
		f.stopBridge()
	}
	if notice := f.connectConsumer("#").receiveEntry(last); !strings.Contains(string(notice.Payload), `"first_sequence":1,"last_sequence":4`) {
		t.Errorf("the retained notice is %s, expected the sequences 1 to 4", notice.Payload)
	}
}
