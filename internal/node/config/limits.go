package config

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Limits is limits.Ledger as a file states it. An absent key takes its default.
type Limits struct {
	MaxPayload           units.Bytes   `yaml:"max_payload,omitempty"`
	MaxRetained          units.Bytes   `yaml:"max_retained,omitempty"`
	MaxArtifactSize      units.Bytes   `yaml:"max_artifact_size,omitempty"`
	MaxMessageCount      int           `yaml:"max_message_count,omitempty"`
	MaxMessageMemory     units.Bytes   `yaml:"max_message_memory,omitempty"`
	MessageCache         units.Bytes   `yaml:"message_cache,omitempty"`
	SafetyReservePercent int           `yaml:"safety_reserve_percent,omitempty"`
	MaxSenderCount       int           `yaml:"max_sender_count,omitempty"`
	MaxRetention         time.Duration `yaml:"max_retention,omitempty"`
	History              time.Duration `yaml:"history,omitempty"`
	MaxWatchCount        int           `yaml:"max_watch_count,omitempty"`
	RobotClasses         []string      `yaml:"robot_classes,omitempty,flow"`
	AuditRetention       time.Duration `yaml:"audit_retention,omitempty"`
	MaxAuditSize         units.Bytes   `yaml:"max_audit_size,omitempty"`
}

// Convert validates l, which is at position.
func (l *Limits) Convert(position yamlfile.Position) (limits.Ledger, error) {
	return limits.Ledger{
		MaxPayloadBytes: uint64(l.MaxPayload), MaxRetainedBytes: uint64(l.MaxRetained), MaxMessageCount: l.MaxMessageCount,
		MaxMessageMemoryBytes: uint64(l.MaxMessageMemory), MessageCacheBytes: uint64(l.MessageCache),
		SafetyReservePercent: l.SafetyReservePercent, MaxSenderCount: l.MaxSenderCount, MaxRetention: l.MaxRetention,
		History: l.History, MaxWatchCount: l.MaxWatchCount, RobotClasses: l.RobotClasses,
		AuditRetention: l.AuditRetention, MaxAuditBytes: uint64(l.MaxAuditSize), MaxArtifactBytes: uint64(l.MaxArtifactSize),
	}, l.validate(position)
}

func (l *Limits) validate(position yamlfile.Position) error {
	for _, field := range []struct {
		key   string
		value int64
	}{
		{"max_payload", int64(l.MaxPayload)}, {"max_retained", int64(l.MaxRetained)},
		{"max_message_count", int64(l.MaxMessageCount)}, {"safety_reserve_percent", int64(l.SafetyReservePercent)},
		{"max_sender_count", int64(l.MaxSenderCount)}, {"max_retention", int64(l.MaxRetention)},
		{"max_message_memory", int64(l.MaxMessageMemory)}, {"message_cache", int64(l.MessageCache)},
		{"history", int64(l.History)}, {"max_watch_count", int64(l.MaxWatchCount)},
		{"audit_retention", int64(l.AuditRetention)}, {"max_audit_size", int64(l.MaxAuditSize)}, {"max_artifact_size", int64(l.MaxArtifactSize)},
	} {
		if text, isSet := position.FindValue(field.key); isSet && field.value <= 0 {
			return position.Key(field.key).Errorf("%s %s must be positive", field.key, text)
		}
	}
	switch {
	case l.MaxPayload > message.MaxPayloadSize:
		return position.Key("max_payload").Errorf("max_payload %s must be at most %s", l.MaxPayload, units.Bytes(message.MaxPayloadSize))
	case l.SafetyReservePercent > 99:
		return position.Key("safety_reserve_percent").Errorf("safety_reserve_percent %d must be at most 99", l.SafetyReservePercent)
	}
	for index, class := range l.RobotClasses {
		if err := message.ValidateName("class", class); err != nil {
			return position.Key("robot_classes").Index(index).Wrap(err)
		}
	}
	return nil
}

func describeLimits(l *limits.Ledger) Limits {
	return Limits{
		MaxPayload: units.Bytes(l.MaxPayloadBytes), MaxRetained: units.Bytes(l.MaxRetainedBytes), MaxMessageCount: l.MaxMessageCount,
		MaxMessageMemory: units.Bytes(l.MaxMessageMemoryBytes), MessageCache: units.Bytes(l.MessageCacheBytes),
		SafetyReservePercent: l.SafetyReservePercent, MaxSenderCount: l.MaxSenderCount, MaxRetention: l.MaxRetention,
		History: l.History, MaxWatchCount: l.MaxWatchCount, RobotClasses: l.RobotClasses,
		AuditRetention: l.AuditRetention, MaxAuditSize: units.Bytes(l.MaxAuditBytes), MaxArtifactSize: units.Bytes(l.MaxArtifactBytes),
	}
}
