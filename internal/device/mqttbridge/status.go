package mqttbridge

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

const (
	// unknownStalenessMilliseconds exceeds every limit, and fits a 32-bit integer.
	unknownStalenessMilliseconds = math.MaxInt32
)

// status is the payload of the status topic.
type status struct {
	Ready                 bool   `json:"ready"`
	StalenessMilliseconds int64  `json:"staleness_ms"`
	ValidForMilliseconds  int64  `json:"valid_for_ms"`
	UncommittedCount      int    `json:"uncommitted_count,omitempty"`
	Problem               string `json:"problem,omitempty"`
	deadline
}

// statusTracker turns the node's health into that of the application behind the broker,
// which is current only as far as it has been handed the node's entries.
type statusTracker struct {
	// currentAt is when the node last was current with nothing left to forward, or zero.
	currentAt monotonic.Time
	bootID    string
}

// computeStatus takes a health that was requested at requestedAt. The status permits no motion beyond the limit that the
// ledger waits for, whatever limit the consumer has.
func (t *statusTracker) computeStatus(health local.Health, requestedAt, now monotonic.Time) status {
	if health.Ready && health.UncommittedCount == 0 {
		t.currentAt = requestedAt.Add(-time.Duration(min(health.StalenessMilliseconds, unknownStalenessMilliseconds)) * time.Millisecond)
	}
	result := status{StalenessMilliseconds: unknownStalenessMilliseconds, UncommittedCount: health.UncommittedCount, Problem: health.Problem}
	validUntil := now
	if t.currentAt != 0 {
		staleness := max(now.Sub(t.currentAt).Milliseconds()+1, health.StalenessMilliseconds)
		result.Ready, result.StalenessMilliseconds = health.Ready, min(staleness, unknownStalenessMilliseconds)
		validUntil = max(now, min(now.Add(statusValidity), t.currentAt.Add(zonestate.DefaultMaxStaleness)))
	}
	if validUntil == now && health.Ready {
		result.Problem = cmp.Or(result.Problem, "the bridge has not yet forwarded the waiting entries")
	}
	result.ValidForMilliseconds, result.deadline = validUntil.Sub(now).Milliseconds(), newDeadline(t.bootID, validUntil)
	return result
}

// disconnectedStatus is the only status that is retained, because a broker restores retained messages after a power loss.
var disconnectedStatus = fmt.Appendf(nil, `{"ready":false,"staleness_ms":%d,"problem":"the bridge is not connected","valid_until_ms":0}`, unknownStalenessMilliseconds)

// publishTransient uses QoS 0 without the retain flag, so that a broker keeps nothing for an absent consumer.
func (s *session) publishTransient(ctx context.Context, topic string, payload []byte) error {
	_, err := s.broker.Publish(ctx, &paho.Publish{Topic: topic, Payload: payload, Properties: &paho.PublishProperties{ContentType: jsonContentType}})
	if err != nil {
		return fmt.Errorf("publish to %s: %w", topic, err)
	}
	return nil
}

func (s *session) publishStatuses(ctx context.Context) error {
	// This replaces a ready status that an earlier release has retained.
	if _, err := s.broker.Publish(ctx, &paho.Publish{Topic: s.topics.status, Retain: true, Payload: disconnectedStatus}); err != nil {
		return fmt.Errorf("publish to %s: %w", s.topics.status, err)
	}
	tracker := statusTracker{bootID: s.bootID}
	for {
		requestedAt := s.config.readClock()
		health, err := s.node.GetHealth(ctx)
		if err != nil {
			return err
		}
		payload, err := json.Marshal(tracker.computeStatus(health, requestedAt, s.config.readClock()))
		if err != nil {
			return err
		}
		if err := s.publishTransient(ctx, s.topics.status, payload); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(statusInterval):
		}
	}
}
