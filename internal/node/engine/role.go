package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Role is what differs between a leaf and a relay.
type Role interface {
	link.Handler
	Advance(now monotonic.Time) (deadline monotonic.Time)
	// GetCurrentAt returns when the inbox last held every safety message of the site's ledger, or 0.
	GetCurrentAt() monotonic.Time
	// IsLeaseDenied reports whether the last answer of the node's relay had no lease at all, and not only an old one.
	IsLeaseDenied() bool
	GetPrimary() string
	GetCounters(linkCounters link.Counters) Counters
	Close() error
}

// RelayRole is the role of a relay or a gateway.
type RelayRole interface {
	Role
	// ReportLateness precedes each Engine.Advance with the time since the previous Output.Deadline.
	ReportLateness(now monotonic.Time, lateness time.Duration)
	// HandOver is that of Engine.
	HandOver(now monotonic.Time) (isComplete bool)
	IsLoadingRosters() bool
	GetRosters() []*roster.Roster
	// IsRemovedByVoter reports whether a voter of its site rejects this gateway as removed. A ledger that still serves it is then a fork.
	IsRemovedByVoter() bool
}

// RelayProvider is the code that only relays and gateways link. relayrole.Provider implements it.
type RelayProvider interface {
	Open(now monotonic.Time, host Host) (RelayRole, error)
	// FindForeignRoster describes a roster in config.FS that proves the directory to be another node's, or returns "".
	// logContents are the contents of the directory's named logs. It changes no file.
	FindForeignRoster(config *Config, logContents [][]byte) (evidence string, err error)
}

// ErrNoRelayRole is wrapped by the error of CheckRole.
var ErrNoRelayRole = errors.New("this program runs only leaves")

// CheckRole returns an error if the role of certificate needs a provider, and provider is nil.
func CheckRole(certificate *identity.Certificate, provider RelayProvider) error {
	if certificate.Role != identity.Leaf && provider == nil {
		return fmt.Errorf("%s is a %s, but %w", certificate.Name, certificate.Role, ErrNoRelayRole)
	}
	return nil
}

// GetRelayRole returns the result of RelayProvider.Open, or nil on a leaf.
func (e *Engine) GetRelayRole() RelayRole { return e.relay }

// Host is the part of an Engine that its RelayRole uses.
type Host struct{ engine *Engine }

// Config returns the engine's configuration. The caller must not modify it.
func (h Host) Config() *Config { return &h.engine.config }

// Inbox returns the node's own inbox.
func (h Host) Inbox() *inbox.Inbox { return h.engine.inbox }

// SubmitJob adds work to the next Output.
func (h Host) SubmitJob(work job.Job) { h.engine.submitJob(work) }

// GetStoreConfig returns the configuration of a log in the data directory, without a name.
func (h Host) GetStoreConfig() store.Config { return h.engine.getStoreConfig() }

// OpenEndpoint creates the node's endpoint. RelayProvider.Open must call it once.
func (h Host) OpenEndpoint(now monotonic.Time, handler link.Handler) *link.Endpoint {
	return h.engine.openEndpoint(now, handler)
}

// NoteLinkEvent makes another Advance due if the endpoint is being flushed.
func (h Host) NoteLinkEvent() { h.engine.hasLinkEvent = true }

// IsAdoptionPending reports whether the data directory has data and no owner.
func (h Host) IsAdoptionPending() bool { return h.engine.adoptAt != monotonic.Never }

// GetEndpoint returns the result of OpenEndpoint.
func (h Host) GetEndpoint() *link.Endpoint { return h.engine.endpoint }

// OfferRenewal makes chain the next result of Engine.TakeRenewal.
func (h Host) OfferRenewal(chain *identity.Chain) { h.engine.offerRenewal(chain) }
