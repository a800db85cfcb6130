package consensus

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
)

// Founding is what each of the first voters of a history needs to begin it. They do so by a cold start among
// themselves, whose resumption entry carries Data.
type Founding struct {
	Voters []Voter
	// Base is the end of the log that the history continues. No voter with a worse log coordinates.
	Base history.Position
	Data []byte
}

// SetEligible states whether this node's log may count in a cold start. That is initially false.
func (g *Group) SetEligible(isEligible bool) { g.coldStart.isEligible = isEligible }

// IsAdmitted reports whether the group has committed the admission of this run, and the log is durable through that
// entry. The log then has every committed entry that an earlier run of this node can have acknowledged.
func (g *Group) IsAdmitted() bool {
	return g.replica.isMember() && g.storage.syncedVersion >= g.replica.identity.admissionVersion
}

// HasLostEntries reports whether the log lacks entries that it once had as committed, because its files were damaged
// or a leader had it discarded. It stays true until IsAdmitted.
func (g *Group) HasLostEntries() bool {
	g.storage.hasLostEntries = g.storage.hasLostEntries && !g.IsAdmitted()
	return g.storage.hasLostEntries
}

// HasPromised reports whether this node has taken part in a cold start of the history, or has followed a leader of it.
func (g *Group) HasPromised() bool { return g.storage.term > g.resumer.baseTerm }

// ListColdStartVoters returns the voters that a cold start from this log needs.
func (g *Group) ListColdStartVoters() []Voter { return g.resumer.readLogQuorum().listVoters() }

// SetRosterVoters sets the latest voters that are known from outside the log. A node without a leader announces itself
// to them too, and begins no cold start while one of them has a leader or has committed more.
func (g *Group) SetRosterVoters(voters []Voter) { g.coldStart.rosterVoters = slices.Clone(voters) }

// EndRun is like a restart of this node: it counts again only after an admission or a cold start.
func (g *Group) EndRun(now monotonic.Time) { g.renewIdentity(now) }
