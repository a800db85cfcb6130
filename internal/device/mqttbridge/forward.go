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
	if err := s.loadGapHistory(ctx, cursor); err != nil {
		return err
	}
	for {
		entry, err := stream.Next()
		if err != nil {
			return err
		}
		if notice, isDue := s.gaps.findRecoveredGap(entry.ID); isDue && !cursor.Covers(notice.ID) {
			if err := s.forwardEntry(ctx, &cursor, notice); err != nil {
				return err
			}
		}
		s.gaps.clearRecoveredTail(entry.ID)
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
	if entry.Gap != nil {
		// After a crash, loadNotice takes the uncommitted messages before a retained notice for skipped ones.
		if err := s.node.Sync(ctx); err != nil {
			s.config.Logger.Warn("the commits before a gap notice are not durable, so a crash can leave their messages unapplied", "id", entry.ID, "error", err)
		}
		publication.Properties.User.Add(gapsProperty, s.gaps.recordGap(entry.ID))
		s.gaps.setPositionedNotice(entry.ID.Sender, publication.Payload)
	}
	isRecovered := s.gaps.recordRecoveredMessage(entry.ID)
	if s.gaps.recordEpochChange(*cursor, entry.ID) || isRecovered || entry.Gap != nil {
		s.storeHistoryFile(entry.ID.Sender)
	}
	cursor.Advance(entry.ID)
	if err := s.prepareEntry(ctx, entry); err != nil {
		return err
	}
	if err := s.publishUntilAccepted(ctx, entry.ID, publication); err != nil {
		return err
	}
	return s.commitEntry(ctx, entry, publication)
}

// commitEntry frees an accepted entry. It is applied only if the consumer's acknowledgement shows that it is handled.
func (s *session) commitEntry(ctx context.Context, entry kernwick.Entry, publication *paho.Publish) error {
	cursor := kernwick.NewCursor(entry.ID)
	if s.config.CommitMode == CommitOnBroker || entry.Gap == nil && s.gaps.containsMessage(entry.ID) {
		return s.node.Release(ctx, cursor)
	}
	if entry.Gap != nil {
		if err := s.clearRetainedPosition(ctx, publication); err != nil {
			return err
		}
	}
	return s.node.Commit(ctx, cursor)
}

func (s *session) publishUntilAccepted(ctx context.Context, id kernwick.ID, publication *paho.Publish) error {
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
				return ctx.Err()
			}
		}
		if err != nil {
			return fmt.Errorf("publish %s to %s: %w", id, publication.Topic, err)
		}
		hasSubscriber := response.ReasonCode != packets.PubackNoMatchingSubscribers
		if s.config.CommitMode == CommitOnBroker && (hasSubscriber || publication.Retain) {
			return nil
		}
		if isAcknowledged, err := s.waitForAck(ctx, id); isAcknowledged || err != nil {
			return err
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
func (s *session) waitForAck(ctx context.Context, expected kernwick.ID) (isAcknowledged bool, err error) {
	for timeout := time.After(s.config.RetryInterval); ; {
		select {
		case id := <-s.entryAcks:
			if id.String() == expected.String() { // The text of a gap's ID omits its start.
				return true, nil
			}
		case <-timeout:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

func parseAck(delivery paho.PublishReceived) (kernwick.ID, error) {
	return kernwick.ParseID(strings.TrimSpace(string(delivery.Packet.Payload)))
}

func (s *session) handleAck(delivery paho.PublishReceived) (isHandled bool, err error) {
	id, err := parseAck(delivery)
	if err != nil {
		s.config.Logger.Warn("the payload of an acknowledgement must be an entry's id", "topic", s.topics.ack, "payload_bytes", len(delivery.Packet.Payload))
		return true, nil
	}
	acks := s.entryAcks
	if isZoneState(id) {
		acks = s.zoneAcks
	}
	select {
	case acks <- id:
	default:
	}
	return true, nil
}
