package protocol

import (
	"github.com/kernwick/kernwick/internal/model/limits"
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
	// MaxZonesPerMember bounds the zones of one position.
	MaxZonesPerMember = wire.MaxPositionZoneCount
	// MaxSiteCount bounds the sites of a fleet.
	MaxSiteCount = 1024

	DefaultListLimit = 100
	MaxListLimit     = 1000
	DefaultPeerLimit = 1000
	MaxPeerLimit     = 10_000
	MaxMemberLimit   = 2000
)

// Limits are the configurable bounds of one site's ledger.
type Limits = limits.Ledger
