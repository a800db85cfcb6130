package mqttbridge

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick/internal/local"
)

const (
	statusInterval = 250 * time.Millisecond
	// statusValidity is how long a consumer may rely on one status.
	statusValidity = time.Second
	// statusExpirySeconds removes a retained status that no will has replaced, as after a crash of the broker.
	statusExpirySeconds = 2
	// unknownStalenessMilliseconds exceeds every limit, and fits a 32-bit integer.
	unknownStalenessMilliseconds = math.MaxInt32
)

// status is the payload of the status topic.
type status struct {
	Ready                 bool   `json:"ready"`
	StalenessMilliseconds int64  `json:"staleness_ms"`
	ValidForMilliseconds  int64  `json:"valid_for_ms,omitempty"`
	UncommittedCount      int    `json:"uncommitted_count,omitempty"`
	Problem               string `json:"problem,omitempty"`
}

// statusTracker turns the node's health into that of the application behind the broker,
// which is current only as far as it has been handed the node's entries.
type statusTracker struct {
	// currentAt is when the node last was current with nothing left to forward, or zero.
	currentAt time.Time
}

// computeStatus takes a health that was requested at requestedAt.
func (t *statusTracker) computeStatus(health local.Health, requestedAt, now time.Time) status {
	if health.Ready && health.UncommittedCount == 0 {
		t.currentAt = requestedAt.Add(-time.Duration(min(health.StalenessMilliseconds, unknownStalenessMilliseconds)) * time.Millisecond)
	}
	result := status{
		StalenessMilliseconds: unknownStalenessMilliseconds, ValidForMilliseconds: statusValidity.Milliseconds(),
		UncommittedCount: health.UncommittedCount, Problem: health.Problem,
	}
	if !t.currentAt.IsZero() {
		// The node's own value also counts suspend, which this process's clock does not.
		staleness := max(now.Sub(t.currentAt).Milliseconds()+1, health.StalenessMilliseconds)
		result.Ready, result.StalenessMilliseconds = health.Ready, min(staleness, unknownStalenessMilliseconds)
	} else if health.Ready {
		result.Problem = "the bridge has not yet forwarded the waiting entries"
	}
	return result
}

// publishStatuses uses QoS 0, so that a broker does not queue old ones for an absent consumer.
func (s *session) publishStatuses(ctx context.Context) error {
	var tracker statusTracker
	for {
		requestedAt := time.Now()
		health, err := s.node.GetHealth(ctx)
		if err != nil {
			return err
		}
		payload, err := json.Marshal(tracker.computeStatus(health, requestedAt, time.Now()))
		if err != nil {
			return err
		}
		_, err = s.broker.Publish(ctx, &paho.Publish{
			Topic: s.topics.status, Retain: true, Payload: payload,
			Properties: &paho.PublishProperties{ContentType: jsonContentType, MessageExpiry: new(uint32(statusExpirySeconds))},
		})
		if err != nil {
			return fmt.Errorf("publish to %s: %w", s.topics.status, err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(statusInterval):
		}
	}
}

func buildWill(topic string) (*paho.WillMessage, error) {
	payload, err := json.Marshal(status{StalenessMilliseconds: unknownStalenessMilliseconds, Problem: "the bridge is not connected"})
	return &paho.WillMessage{Topic: topic, QoS: 1, Retain: true, Payload: payload}, err
}
