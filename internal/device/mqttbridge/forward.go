package mqttbridge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
)

var errRefused = errors.New("the broker refuses it")

// forwardEntries has one entry outstanding. A consumer that misses it therefore
// cannot see, or acknowledge, a later one first.
func (s *session) forwardEntries(ctx context.Context) error {
	cursor, _, err := s.node.GetCommitted(ctx)
	if err != nil {
		return err
	}
	stream, err := s.node.Subscribe(ctx, cursor)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		entry, err := stream.Next()
		if err != nil {
			return err
		}
		if cursor.Covers(entry.ID) && (entry.Gap == nil || entry.Gap.Reason != kernwick.GapPassed) {
			continue
		}
		if err := s.forwardEntry(ctx, &cursor, entry); err != nil {
			return err
		}
	}
}

// forwardEntry publishes and commits entry, and advances cursor.
func (s *session) forwardEntry(ctx context.Context, cursor *kernwick.Cursor, entry kernwick.Entry) error {
	publication, err := buildPublication(entry, &s.topics)
	if errors.Is(err, errRefused) {
		s.config.Logger.Warn("an entry cannot be published, which blocks all later ones", "error", err)
		<-ctx.Done()
	}
	if err != nil {
		return err
	}
	handled := cursor.Select(entry.ID.Sender)
	handled.Advance(entry.ID)
	publication.Properties.User.Add("cursor", formatStoredCursor(handled))
	publication.Retain = entry.Gap != nil && s.config.CommitMode == CommitOnBroker
	ack, err := s.publishUntilAccepted(ctx, entry.ID, publication)
	if err != nil {
		return err
	}
	switch {
	case s.config.CommitMode == CommitOnBroker:
		cursor.Skip(entry.ID)
	case ack.isBareID(entry.ID):
		cursor.Advance(entry.ID)
	default:
		cursor.Merge(ack.cursor.Select(entry.ID.Sender))
	}
	return s.node.Commit(ctx, cursor.Select(entry.ID.Sender))
}

// formatStoredCursor never returns a bare ID, which acknowledges only the outstanding entry.
func formatStoredCursor(cursor kernwick.Cursor) string {
	text := cursor.String()
	if !strings.ContainsAny(text, ":,") {
		return fmt.Sprintf("%s:handled=%d", text, cursor.IDs()[0].Sequence)
	}
	return text
}

// acknowledgement is a consumer's statement.
type acknowledgement struct {
	text   string
	cursor kernwick.Cursor
}

func (a acknowledgement) isBareID(id kernwick.ID) bool { return a.text == id.String() }

func (s *session) publishUntilAccepted(ctx context.Context, id kernwick.ID, publication *paho.Publish) (ack acknowledgement, _ error) {
	for attemptCount := 1; ; attemptCount++ {
		isLogged := attemptCount&(attemptCount-1) == 0 // Powers of two keep the log short.
		response, err := s.publishEntry(ctx, publication)
		if errors.Is(err, errRefused) {
			// The connection also carries the zone state, so it stays open.
			if isLogged {
				s.config.Logger.Warn("an entry is not published, which blocks all later ones", "id", id, "topic", publication.Topic, "error", err)
			}
			select {
			case <-time.After(s.config.RetryInterval):
				continue
			case <-ctx.Done():
				return ack, ctx.Err()
			}
		}
		if err != nil {
			return ack, fmt.Errorf("publish %s to %s: %w", id, publication.Topic, err)
		}
		hasSubscriber := response.ReasonCode != packets.PubackNoMatchingSubscribers
		if s.config.CommitMode == CommitOnBroker && (hasSubscriber || publication.Retain) {
			return ack, nil
		}
		if ack, err := s.waitForAck(ctx, id); ack.text != "" || err != nil {
			return ack, err
		}
		if isLogged {
			s.config.Logger.Warn("no consumer has taken an entry, which blocks all later ones",
				"id", id, "topic", publication.Topic, "has_subscriber", hasSubscriber, "attempt_count", attemptCount)
		}
	}
}

// publishEntry sends no packet above the broker's limit, since the broker would disconnect.
func (s *session) publishEntry(ctx context.Context, publication *paho.Publish) (*paho.PublishResponse, error) {
	if s.maxPacketBytes > 0 {
		if size, err := publication.Packet().WriteTo(io.Discard); err == nil && size > s.maxPacketBytes {
			return nil, fmt.Errorf("%w: the packet has %d bytes, and its limit is %d", errRefused, size, s.maxPacketBytes)
		}
	}
	response, err := s.broker.Publish(ctx, publication)
	if err != nil && response != nil {
		return nil, fmt.Errorf("%w: %w", errRefused, err)
	}
	return response, err
}

// waitForAck waits for at most RetryInterval, and ignores acknowledgements of other entries.
func (s *session) waitForAck(ctx context.Context, expected kernwick.ID) (acknowledgement, error) {
	for timeout := time.After(s.config.RetryInterval); ; {
		select {
		case ack := <-s.entryAcks:
			if ack.isBareID(expected) || strings.ContainsAny(ack.text, ":,") && ack.cursor.Covers(expected) {
				return ack, nil
			}
		case <-timeout:
			return acknowledgement{}, nil
		case <-ctx.Done():
			return acknowledgement{}, ctx.Err()
		}
	}
}

func parseAck(delivery paho.PublishReceived) (kernwick.ID, error) {
	return kernwick.ParseID(strings.TrimSpace(string(delivery.Packet.Payload)))
}

func (s *session) handleAck(delivery paho.PublishReceived) (isHandled bool, err error) {
	if id, err := parseAck(delivery); err == nil && isZoneState(id) {
		select {
		case s.zoneAcks <- id:
		default:
		}
		return true, nil
	}
	ack := acknowledgement{text: strings.TrimSpace(string(delivery.Packet.Payload))}
	if err := ack.cursor.UnmarshalText([]byte(ack.text)); err != nil {
		s.config.Logger.Warn("the payload of an acknowledgement must be an id or a cursor", "topic", s.topics.ack, "payload_bytes", len(ack.text))
		return true, nil
	}
	select {
	case s.entryAcks <- ack:
	default:
	}
	return true, nil
}
