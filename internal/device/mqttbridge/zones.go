package mqttbridge

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// zonesInterval is the time between publications while the zone state does not change.
const zonesInterval = 100 * time.Millisecond

// zonesNotice is the payload of the zones topic.
type zonesNotice struct {
	ID      kernwick.ID `json:"id,omitzero"`
	Closed  []string    `json:"closed"`
	Current bool        `json:"current"`
	Problem string      `json:"problem,omitempty"`
	deadline
}

// publishZones repeats the whole state, so a consumer that starts needs no history. It does not wait for entries.
// It publishes nothing before the first state, which a device of a class without zone_state never gets.
func (s *session) publishZones(ctx context.Context) (err error) {
	var zones local.Zones
	for hasHadState := false; ; {
		requestedAt := s.config.readClock()
		if zones, err = s.node.GetZones(ctx, zones.Version, zonesInterval); err != nil {
			return err
		}
		hasHadState = hasHadState || zones.ID != (kernwick.ID{})
		if !hasHadState {
			continue
		}
		validFor := time.Duration(zones.ValidForMilliseconds) * time.Millisecond
		payload, err := json.Marshal(zonesNotice{
			ID: zones.ID, Closed: zones.Closed, Current: zones.Current, Problem: zones.Problem,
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

func isZoneState(id kernwick.ID) bool {
	sender := message.Sender(id.Sender)
	return sender == zonestate.GetStateSender(sender.Site())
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
	if err := s.node.AcknowledgeZones(ctx, id); err != nil && ctx.Err() == nil {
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
		if id, err := parseAck(delivery); err == nil && delivery.Packet.Topic == s.topics.ack && isZoneState(id) {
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
