package replication

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Ledgers is what replication needs from the ledgers, wherever they run.
type Ledgers interface {
	// FindHosted returns this node's copy of the ledger of site, or nil.
	FindHosted(site string) HostedLedger
	// TakeChangedFeeds returns the feeds of hosted ledgers that have changed since the last call.
	TakeChangedFeeds() []wire.FeedKey
	// ListVoterLinks returns the usable links to the voters of site.
	ListVoterLinks(site string) []*link.Link
	ReportPresence(now monotonic.Time, presence *wire.Presence)
	// ReportWatermark tells the ledger of key.Origin how far its feed has come. done may run before it returns.
	ReportWatermark(now monotonic.Time, key wire.FeedKey, watermark wire.Watermark, done func()) (cancel func())
	// OpenPositionReporter returns the relay.Config.ReportPositions for the devices of site.
	OpenPositionReporter(site string) relay.PositionReporter
	OpenRegistrar(site string) Registrar
	// ReportResults is a relay.ResultReporter.
	ReportResults(now monotonic.Time, batch *receipt.ResultBatch, done func(isCommitted bool)) (cancel func())
}

// HostedLedger is a ledger in which this node votes.
type HostedLedger interface {
	IsLeader() bool
	CurrentAt() monotonic.Time
	GetUnfencedCurrentAt() monotonic.Time
	ConfirmLeadership(now monotonic.Time)
	Feed(site string) *feed.Feed
	FindFeedRoster(site string, known *wire.FeedRoster) *wire.FeedRoster
	GetRemainingRetention(id message.ID) (remaining time.Duration, isKnown bool)
	MergeFacts(now monotonic.Time, site string, facts []receipt.Fact, isUrgent bool)
	SelectReplacedMembers(gossiped *roster.Roster) memberset.Set
	ObserveFeedLoad(now monotonic.Time, site string, percent int)
}

// Registrar tells the ledger of one site about the starts of the devices that this relay serves.
type Registrar interface {
	// Register is that of relay.Upstream.
	Register(now monotonic.Time, registration relay.Registration, respond func(wire.Registered)) (cancel func())
	// CollectCapabilities adds to the next report the capabilities for which the ledger has asked.
	CollectCapabilities(findCapabilities func(receipt.Start) *identity.Capabilities)
	// ReportStarts reports the running starts, if a report is due or isUrgent.
	ReportStarts(now monotonic.Time, isUrgent bool, takeStarts func() []receipt.Start)
	// Advance does the work that cannot wait for the next report. If hasCalled, the ledgers must be advanced again.
	Advance(now monotonic.Time) (hasCalled bool)
	// Close cancels an unanswered report.
	Close()
}
