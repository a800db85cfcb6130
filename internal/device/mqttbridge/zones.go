package mqttbridge

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// zonesNotice is the payload of the zones topic.
type zonesNotice struct {
	// ID is the result of zoneIDs.formatID.
	ID      string   `json:"id,omitempty"`
	Closed  []string `json:"closed"`
	Current bool     `json:"current"`
	Problem string   `json:"problem,omitempty"`
	deadline
}

// zoneIDs changes the text of a state's ID while the state is unacknowledged. A consumer
// that acknowledges each id once therefore repeats an acknowledgement that the broker has lost.
type zoneIDs struct {
	id        kernwick.ID
	text      string
	changedAt monotonic.Time
}

// formatID returns the text of id, which may end with a colon and a clock reading.
func (z *zoneIDs) formatID(now monotonic.Time, id kernwick.ID, needsAck bool) string {
	switch {
	case id == kernwick.ID{}:
		*z = zoneIDs{}
	case id != z.id:
		*z = zoneIDs{id: id, text: id.String(), changedAt: now}
	case needsAck && now.Sub(z.changedAt) >= zoneAckTimeout:
		z.text, z.changedAt = fmt.Sprintf("%s:%d", id, time.Duration(now).Milliseconds()), now
	}
	return z.text
}

// publishZones repeats the whole state, so a consumer that starts needs no history. It does not wait for entries.
// It publishes nothing before the first state, which a device of a class without zone_state never gets.
func (s *session) publishZones(ctx context.Context) (err error) {
	var zones local.Zones
	var ids zoneIDs
	for hasHadState := false; ; {
		requestedAt := s.config.readClock()
		if zones, err = s.node.GetZones(ctx, zones.Version, zonesInterval); err != nil {
			return err
		}
		hasHadState = hasHadState || zones.ID != (kernwick.ID{})
		if !hasHadState {
			continue
		}
		acknowledged := s.acknowledgedZones.Load()
		needsAck := s.config.CommitMode == CommitOnAck && (acknowledged == nil || *acknowledged != zones.ID)
		validFor := time.Duration(zones.ValidForMilliseconds) * time.Millisecond
		payload, err := json.Marshal(zonesNotice{
			ID: ids.formatID(requestedAt, zones.ID, needsAck), Closed: zones.Closed, Current: zones.Current, Problem: zones.Problem,
			deadline: newDeadline(s.bootID, requestedAt.Add(validFor)),
		})
		if err != nil {
			return err
		}
		if err := s.publishTransient(ctx, s.topics.zones, payload); err != nil {
			return err
		}
	}
}

// parseZoneAck parses the payload of an acknowledgement, if it starts with the id of a zone state.
// Any suffix but that of formatID makes the result Skipped, since it does not state that the robot obeys the state.
func parseZoneAck(payload []byte) (id kernwick.ID, isZoneState bool) {
	text, suffix, _ := strings.Cut(strings.TrimSpace(string(payload)), ":")
	id, err := kernwick.ParseID(text)
	id.Skipped = strings.Trim(suffix, "0123456789") != ""
	sender := message.Sender(id.Sender)
	return id, err == nil && sender == zonestate.GetStateSender(sender.Site())
}

// forwardZoneAcks survives an ID that the node refuses. The session's other requests detect a failure of the node.
func (s *session) forwardZoneAcks(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case id := <-s.zoneAcks:
			s.forwardZoneAck(ctx, id)
		}
	}
}

func (s *session) forwardZoneAck(ctx context.Context, id kernwick.ID) {
	if id.Skipped {
		return
	}
	if err := s.node.AcknowledgeZones(ctx, id); err == nil {
		s.acknowledgedZones.Store(&id)
	} else if ctx.Err() == nil {
		s.config.Logger.Warn("the node did not accept the acknowledgement of a zone state", "id", id, "error", err)
	}
}

// resumeZoneAcks opens a further connection, whose MQTT session outlasts it. A consumer may acknowledge a zone state only once,
// so the broker must queue that while the bridge is away. The main connection starts clean: an acknowledgement of an entry
// is valid only for the publication that it answers. The node rejects that of a state from before its start.
// A broker that refuses or closes the connection costs only the queue.
func (s *session) resumeZoneAcks(ctx context.Context, clientID string) (isSubscribed bool) {
	// The client acknowledges a delivery to the broker after this function has returned.
	forward := func(delivery paho.PublishReceived) (bool, error) {
		if id, isZoneState := parseZoneAck(delivery.Packet.Payload); isZoneState && delivery.Packet.Topic == s.topics.ack {
			s.forwardZoneAck(ctx, id)
		}
		return true, nil
	}
	warn := func(err error) {
		if ctx.Err() == nil {
			s.config.Logger.Warn("the broker may not queue acknowledgements of zone states while the bridge is away", "client_id", clientID, "error", err)
		}
	}
	request := &paho.Connect{ClientID: clientID, Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(math.MaxUint32))}}
	broker, _, err := s.dialBroker(ctx, request, forward, warn)
	if err == nil {
		err = s.subscribeToAcks(ctx, broker)
	}
	if err != nil {
		warn(err)
	}
	return err == nil
}
