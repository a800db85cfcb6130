// Package engine is a whole node without I/O. Datagrams, finished jobs, calls
// and the time go in; datagrams, jobs and the next deadline come out. The daemon
// and the simulator drive this same code. It is not safe for concurrent use.
//
// It contains only the leaf role, so that a device links no ledger. Package relayrole has the others.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// maxPassCount bounds the rounds of internal work in one Advance, so that sending is never starved.
const maxPassCount = 4

// missingLeaseCauses lists them all, because wire format v1 does not tell a device why it gets no lease.
const missingLeaseCauses = "the node is fetching the retained safety messages, or the site is held, or this member is parked " +
	"(as a new robot without a position is), is immobilized, is a duplicate, awaits its key or has refused a closure; see `kernwick members list`"

// Config describes a node.
type Config struct {
	Credentials  *identity.Credentials
	Capabilities identity.Capabilities
	// Rosters has the initial roster of every site on a gateway, and of its own site on another relay.
	Rosters []*roster.Roster
	// ListStoredRosters returns Rosters of the next start. It is nil if the driver keeps no rosters outside the data directory.
	ListStoredRosters func() []*roster.Roster
	// Relays has the initial relays of a leaf, or the fallback gateways of a relay.
	Relays []wire.RelayAddress
	FS     store.FS
	// Random supplies keys, so outside the simulator its seed must be secret.
	Random *rand.ChaCha8
	// WallTime is used for certificate expiry, new epochs and display. No receipt or expiry depends on it.
	WallTime func() time.Time
	Logger   *slog.Logger
	Limits   limits.Ledger
	// ChecksInvariants is that of ledger.ReplicaConfig.
	ChecksInvariants bool
	// RefusesStateDeltas makes a simulated robot get whole zone states, like a released one or a C leaf.
	RefusesStateDeltas bool
	// RefusesPayloadDeltas does the same for the versions of a large payload.
	RefusesPayloadDeltas bool
	// RefusesOfferBatches makes it fetch a backlog as they do.
	RefusesOfferBatches bool
	// LacksStatusLimit makes the ledger wait for it as for them.
	LacksStatusLimit bool
	// LacksRefusalFencing makes other relays take a simulated one for a relay of 0.4.0.
	LacksRefusalFencing bool
	// RelayProvider is required unless the node is a leaf.
	RelayProvider RelayProvider
	// FindDecoder returns the decoder of a content type, or nil. It may itself be nil.
	FindDecoder func(contentType string) func(*message.Header, io.Reader) error
}

// Output is the work that the driver must do. Its slices are valid until the next Advance.
type Output struct {
	// Datagrams must be sent at once.
	Datagrams []datagram.Datagram
	Jobs      []job.Job
	// Deadline is when Advance must be called again, even without an event. It may be now.
	Deadline monotonic.Time
	// ReadAt, if it is in the future, lets the driver leave datagrams in the socket until
	// then, or until the next event of another kind. That saves wake-ups and may be ignored.
	ReadAt monotonic.Time
	// CommitErr is set only by Close, if the application's last commit is not durable.
	CommitErr error
}

// Health describes a device's view of its site.
type Health struct {
	// Ready means that this start is registered in the site's ledger, and that the
	// node has since held every retained safety message that targets it. It is
	// false again while the last permit has ended and the relay gives no lease.
	Ready bool
	// Staleness is the time since the node last knew that it was current, or wire.UnknownAge.
	Staleness time.Duration
	// Primary names the relay that serves the node.
	Primary string
	// Removed means that the node has learned that it is no longer a member of its site.
	Removed bool
	// IsLoadingRosters means that a gateway has just started, and may lack recent roster changes such as revoked tokens.
	IsLoadingRosters bool
	// Problem says why the node is not ready, has no permit, or cannot store messages.
	Problem string
}

// Counters are totals since New. Payload bytes are counted before compression.
type Counters struct {
	PayloadBytes, DistinctPayloadBytes       uint64
	WANPayloadBytes, DistinctWANPayloadBytes uint64
	SentWANPayloadBytes                      uint64
	// These count the deltas that the node has computed, and the payloads that it has or has not rebuilt from one.
	EncodedDeltaCount, RebuildCount, FailedRebuildCount uint64
	ReceiptFrames                                       uint64
	Link                                                link.Counters
}

// Engine is one node.
type Engine struct {
	// offeredChain is the next result of TakeRenewal.
	offeredChain *identity.Chain

	config   Config
	endpoint *link.Endpoint
	inbox    *inbox.Inbox
	role     Role
	// relay is the role of a relay or gateway, and nil on a leaf.
	relay     RelayRole
	coalescer readCoalescer
	// jobs collects submitted jobs, and returnedJobs is the slice of the last Output.
	jobs, returnedJobs []job.Job
	// hasLinkEvent is set by the handlers. After a Flush it means that another Advance is due.
	hasLinkEvent bool
	// deadline is that of the last Output.
	deadline monotonic.Time
	// adoptAt is when to write the owner of the data directory, or Never unless that has data and no owner.
	adoptAt monotonic.Time
}

// New opens the node's storage.
func New(now monotonic.Time, config Config) (*Engine, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if err := CheckRole(&config.Credentials.Certificate, config.RelayProvider); err != nil {
		return nil, err
	}
	config.Capabilities.HasStatusLimit, config.Capabilities.FencesRefusals = !config.LacksStatusLimit, !config.LacksRefusalFencing
	engine := &Engine{config: config}
	engine.coalescer = readCoalescer{enabledAt: now.Add(credit.ReclaimDelay), bytesPerSecond: config.Capabilities.BytesPerSecond}
	err := engine.claimDirectory(now)
	if err != nil {
		return nil, err
	}
	config.FS.GetReserve().Allocate(config.getReserveBytes())
	engine.inbox, err = inbox.Open(now, inbox.Config{
		FS: engine.config.FS, Submit: engine.submitJob, Capabilities: config.Capabilities, Random: config.Random, Logger: config.Logger,
		FindDecoder: config.FindDecoder, Site: config.Credentials.Certificate.Site,
		Membership: ComputeMembership(config.Credentials), IsTransferred: config.Credentials.IsTransferred,
		KeepsDeltaBases: config.Credentials.Certificate.Role == identity.Leaf && !config.RefusesPayloadDeltas,
	})
	if err != nil {
		return nil, fmt.Errorf("open the inbox: %w", err)
	}
	if engine.adoptAt != monotonic.Never {
		engine.inbox.BeginAdoption(now)
	}
	engine.inbox.PrepareStorage(now)
	if config.Credentials.Certificate.Role == identity.Leaf {
		engine.role, err = openLeafRole(now, engine)
	} else {
		engine.relay, err = config.RelayProvider.Open(now, Host{engine})
		engine.role = engine.relay
	}
	if err != nil {
		return nil, errors.Join(err, engine.inbox.Close())
	}
	return engine, nil
}

// getReserveBytes leaves room for the compaction of a segment, and on a voter for a snapshot.
func (c *Config) getReserveBytes() int64 {
	const relayReserveBytes = 32 << 20
	if c.Credentials.Certificate.Role == identity.Leaf {
		return inbox.ComputeReserveBytes(c.Capabilities)
	}
	return relayReserveBytes
}

func (e *Engine) submitJob(work job.Job) { e.jobs = append(e.jobs, work) }

func (e *Engine) getStoreConfig() store.Config {
	return store.Config{FS: e.config.FS, Submit: e.submitJob, Logger: e.config.Logger}
}

func (e *Engine) openEndpoint(now monotonic.Time, handler link.Handler) *link.Endpoint {
	config := e.config
	capabilities := config.Capabilities
	capabilities.HasPayloadDeltas = !config.RefusesPayloadDeltas
	capabilities.HasResults, capabilities.HasPositions, capabilities.HasRenewals = true, true, true
	capabilities.HasStallReports, capabilities.HasStateDeltas = true, !config.RefusesStateDeltas
	capabilities.HasFlightLimits, capabilities.HasParity = true, true
	capabilities.HasOfferBatches = !config.RefusesOfferBatches
	e.endpoint = link.NewEndpoint(now, link.Config{
		Credentials: config.Credentials, Capabilities: capabilities, Random: config.Random, WallTime: config.WallTime,
		Logger: config.Logger, Handler: handler, ListDelegations: e.listDelegations,
	})
	return e.endpoint
}

// HandleDatagram processes a received datagram. It may modify the data and does not retain it.
func (e *Engine) HandleDatagram(now monotonic.Time, packet datagram.Datagram) {
	e.coalescer.noteDatagram(len(packet.Data))
	e.endpoint.HandleDatagram(now, packet)
}

// Advance does the work that the events since the last call, and the passing of time, have made due.
func (e *Engine) Advance(now monotonic.Time) Output {
	if e.relay != nil && e.deadline != 0 {
		e.relay.ReportLateness(now, now.Sub(e.deadline))
	}
	deadline := now
	for pass := 0; pass < maxPassCount && deadline <= now; pass++ {
		deadline = e.role.Advance(now)
	}
	e.advanceAdoption(now)
	e.hasLinkEvent = false
	datagrams, linkDeadline := e.endpoint.Flush(now)
	if e.hasLinkEvent {
		deadline = now
	}
	clear(e.returnedJobs)
	e.jobs, e.returnedJobs = e.returnedJobs[:0], e.jobs
	output := Output{Datagrams: datagrams, Jobs: e.returnedJobs, Deadline: max(now, min(deadline, linkDeadline))}
	e.deadline = output.Deadline
	if e.config.Credentials.Certificate.Role != identity.Gateway {
		output.ReadAt = e.coalescer.chooseReadTime(now, e.relay == nil && e.inbox.IsWaitingForSync())
	}
	return output
}

// Certificate returns the node's configured certificate. The caller must not modify it.
func (e *Engine) Certificate() *identity.Certificate { return &e.config.Credentials.Certificate }

// Inbox returns the messages of this node's application.
func (e *Engine) Inbox() *inbox.Inbox { return e.inbox }

// GetHealth returns readiness and staleness.
func (e *Engine) GetHealth(now monotonic.Time) Health {
	currentAt, registeredAt := e.role.GetCurrentAt(), e.inbox.RegisteredAt()
	if e.inbox.HasLostSafety() {
		currentAt = 0
	}
	health := Health{
		Ready:     registeredAt != 0 && currentAt >= registeredAt,
		Staleness: wire.ComputeAge(now, currentAt),
		Primary:   e.role.GetPrimary(),
	}
	hasPermitEnded := health.Staleness >= cmp.Or(e.inbox.GetMaxStaleness(), zonestate.DefaultMaxStaleness)
	wasReady := health.Ready
	health.Ready = wasReady && (!hasPermitEnded || !e.role.IsLeaseDenied())
	health.IsLoadingRosters = e.relay != nil && e.relay.IsLoadingRosters()
	health.Removed = e.isRemoved(health.Staleness)
	incompatible := e.endpoint.ListIncompatiblePeers(now)
	switch certificate := &e.config.Credentials.Certificate; {
	case health.Removed:
		health.Problem = roster.FormatRemovalPrefix(certificate.Name) + certificate.Site
	case e.inbox.IsStorageFailed():
		health.Problem = "the disk is full or failing, or the application is not committing its messages"
	case len(incompatible) > 0 && (!health.Ready || health.Staleness > minRemovalStaleness):
		health.Problem = "cannot connect: " + incompatible[0].Error()
	case health.Primary == "" && e.endpoint.DialError() != nil:
		health.Problem = "cannot connect: " + e.endpoint.DialError().Error()
	case health.Primary == "":
		health.Problem = "no relay is reachable"
	case registeredAt == 0:
		health.Problem = "this start is not yet registered in the site's ledger"
		if e.adoptAt != monotonic.Never {
			health.Problem += "; the data directory names no owner, and relays refuse it if it is a copy of another node's"
		}
	case !wasReady:
		health.Problem = "no lease yet: " + missingLeaseCauses
	case hasPermitEnded:
		health.Problem = "the last lease has ended: the site's ledger is unreachable, or " + missingLeaseCauses
	}
	return health
}

// isRemoved also consults the last handshake, because peers may close their links before they send the roster with the removal.
func (e *Engine) isRemoved(staleness time.Duration) bool {
	certificate := &e.config.Credentials.Certificate
	if site := e.GetRoster(certificate.Site); site != nil {
		if member := site.GetMember(certificate.Index); member != nil && member.Removed || e.relay != nil && e.relay.IsRemovedByVoter() {
			return true
		}
	}
	rejection, isRejected := errors.AsType[*handshake.RejectionError](e.endpoint.DialError())
	return isRejected && staleness > minRemovalStaleness && strings.HasPrefix(rejection.Reason, roster.FormatRemovalPrefix(certificate.Name))
}

// GetRosters returns the rosters that a relay knows, in site order. They are immutable.
func (e *Engine) GetRosters() []*roster.Roster {
	if e.relay == nil {
		return nil
	}
	return e.relay.GetRosters()
}

// GetRoster returns the roster of site, or nil.
func (e *Engine) GetRoster(site string) *roster.Roster { return roster.FindSite(site, e.GetRosters()) }

// GetCounters returns the totals since New.
func (e *Engine) GetCounters() Counters { return e.role.GetCounters(e.endpoint.Counters()) }

// ListPeerCertificates returns the certificates of the linked peers, in no particular order. They are immutable.
func (e *Engine) ListPeerCertificates() []*identity.Certificate {
	return e.endpoint.ListPeerCertificates()
}

// Close tells the peers that the node stops, and closes its storage. Every
// running job must have returned. The driver sends the datagrams of the result.
func (e *Engine) Close(now monotonic.Time) (output Output) {
	e.endpoint.Close(now)
	datagrams, _ := e.endpoint.Flush(now)
	if err := errors.Join(e.role.Close(), e.inbox.Close()); err != nil {
		e.config.Logger.Error("cannot close the storage cleanly", "error", err)
		if errors.Is(err, inbox.ErrCommitLost) {
			output.CommitErr = err
		}
	}
	output.Datagrams, output.Deadline = datagrams, monotonic.Never
	return output
}
