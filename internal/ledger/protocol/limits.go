package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Fixed limits and defaults of requests.
const (
	// MaxInlinePayload is the largest payload that travels in the consensus log.
	MaxInlinePayload = 16 << 10
	// MaxIdempotencyKeyLength bounds Publish.IdempotencyKey, in bytes.
	MaxIdempotencyKeyLength = 255
	// MaxReasonLength bounds Immobilize.Reason, in bytes.
	MaxReasonLength = 500
	// MaxImmobilization bounds Immobilize.Duration.
	MaxImmobilization = 24 * time.Hour
	// MaxPositionTTL bounds SetPositions.TTL.
	MaxPositionTTL = roster.MaxValidity
	// MaxZonesPerMember bounds the zones of one position.
	MaxZonesPerMember = wire.MaxPositionZoneCount
	// MaxSiteCount bounds the sites of a fleet.
	MaxSiteCount = 1024

	DefaultPositionTTL = 10 * time.Second
	DefaultRetention   = time.Hour
	DefaultListLimit   = 100
	MaxListLimit       = 1000
	DefaultPeerLimit   = 1000
	MaxPeerLimit       = 10_000
	MaxMemberLimit     = 2000

	// ClearanceHeartbeatInterval is the longest silence of a healthy clearance watch.
	ClearanceHeartbeatInterval = 250 * time.Millisecond
	// MaxClearanceValidity bounds Clearance.ValidFor.
	MaxClearanceValidity = time.Second
)

// Limits are the configurable bounds of one site's ledger.
type Limits = limits.Ledger
