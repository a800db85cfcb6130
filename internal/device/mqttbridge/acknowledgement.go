package mqttbridge

import (
	"context"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
)

// acknowledgement is a consumer's statement about the entries of one sender. The zero value is that of the broker, which states nothing.
type acknowledgement struct {
	cursor kernwick.Cursor
	// bareID is the whole payload if that is an ID, or else empty. It answers only the entry with that ID.
	bareID string
}

func isBareID(text string) bool { return !strings.ContainsAny(text, ":,@") }

// findLaterSkip returns the skip at the end of the cursor, unless that is id. Whether it passes id is up to the node.
func (a *acknowledgement) findLaterSkip(id kernwick.ID) (skip kernwick.ID, isFound bool) {
	for _, last := range a.cursor.IDs() {
		skip, isFound = last, a.bareID == "" && !kernwick.NewCursor(id).Covers(last) && last.Skipped
	}
	return skip, isFound
}

func (a *acknowledgement) answersEntry(id kernwick.ID) bool {
	return a.bareID == id.String() || a.bareID == "" && a.cursor.Covers(id)
}

// addToCursor returns cursor with the statement of an acknowledgement that answers id.
func (a *acknowledgement) addToCursor(cursor kernwick.Cursor, id kernwick.ID) kernwick.Cursor {
	switch {
	case a.bareID != "":
		cursor.Advance(id)
	case a.cursor.Covers(id):
		cursor.Merge(a.cursor)
	default:
		cursor.Skip(id)
	}
	return cursor
}

// waitForAck returns nil after timeout. It ignores the acknowledgements of other entries.
func (l *lane) waitForAck(ctx context.Context, expected kernwick.ID, timeout time.Duration) (*acknowledgement, error) {
	if timeout <= 0 {
		return nil, ctx.Err()
	}
	for expiry := time.After(timeout); ; {
		select {
		case ack := <-l.acks:
			if ack.answersEntry(expected) {
				return &ack, nil
			}
		case <-expiry:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// handleAck passes a publication on the ack topic to the zone state or to the lanes that it names. A full queue drops it.
func (s *session) handleAck(delivery paho.PublishReceived) (isHandled bool, err error) {
	if id, isZoneState := parseZoneAck(delivery.Packet.Payload); isZoneState {
		select {
		case s.zoneAcks <- id:
		default:
		}
		return true, nil
	}
	if isResult(delivery.Packet.Payload) {
		s.queueResult(delivery.Packet.Payload)
		return true, nil
	}
	var stated kernwick.Cursor
	if err := stated.UnmarshalText(delivery.Packet.Payload); err != nil {
		s.config.Logger.Warn("the payload of an acknowledgement must be an id or a cursor", "topic", s.topics.ack, "payload_bytes", len(delivery.Packet.Payload))
		return true, nil
	}
	for _, id := range stated.IDs() {
		ack := acknowledgement{cursor: stated.Select(id.Sender)}
		if text := strings.TrimSpace(string(delivery.Packet.Payload)); isBareID(text) {
			ack.bareID = text
		}
		s.dispatchAck(id.Sender, ack)
	}
	return true, nil
}

func (s *session) dispatchAck(sender string, ack acknowledgement) {
	if target, isKnown := s.lanes.Load(sender); isKnown {
		select {
		case target.(*lane).acks <- ack:
		default:
		}
	}
}
