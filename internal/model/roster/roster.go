// Package roster describes the members of a site and selects among them.
package roster

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Member is one enrolled node.
type Member struct {
	Name      string
	Class     string
	Role      identity.Role
	PublicKey identity.PublicKey
	Labels    map[string]string
	// Address and BytesPerSecond are set for relays and gateways only.
	Address        netip.AddrPort
	BytesPerSecond uint64
	// InitialZones is the member's position when a ledger starts without state.
	// Later positions are not part of the roster. Empty means unknown.
	InitialZones []string
	// Removed is final. Enrolling the name again adds a member with a new index.
	Removed bool
	// MachineID is that of the only machine that may use the key, or 0 if the key is unbound.
	MachineID uint64
	// AwaitsApproval means that the member has joined with a token, and as a robot gets no lease. The version that
	// adds the member sets it, whatever its class, so no recovery can keep the membership and lose the need for an approval.
	AwaitsApproval bool
}

// AcceptsMachine reports whether a start that advertises machineID, which is 0 if it has none, may use the member's key.
func (m *Member) AcceptsMachine(machineID uint64) bool {
	return m.MachineID == 0 || m.MachineID == machineID
}

// Voter is a gateway, of any site, that votes in a site's ledger.
type Voter struct {
	Site  string
	Index memberset.Index
}

// RevokedToken names an API token that no gateway may accept.
type RevokedToken struct {
	ID string
	// NotAfter is the token's last valid second in Unix time, after which the entry may be dropped. Zero means never.
	NotAfter int64
}

// Roster is one version of a site's membership. It is immutable: a change
// produces a copy with a higher Version. Positions and incarnations change too
// often to be gossiped and are kept in the site's ledger instead.
type Roster struct {
	Site string
	// Version begins with the number of the history that wrote it, whose ID is HistoryID.
	Version   uint64
	HistoryID history.ID
	Zones     []string
	// Members is indexed by memberset.Index. An index that a forced recovery
	// skipped holds a removed member without a name.
	Members       []Member
	Voters        []Voter
	RevokedTokens []RevokedToken
	Settings      Settings
	// Duplicates has the members whose identity several machines may be using. Nobody counts their receipts.
	Duplicates memberset.Set
	// FormerStopTime is the longest max_staleness plus braking_time of a guarantee that was shortened or withdrawn.
	// A robot keeps such limits until its next start, and a ledger that has lost its history knows them only from here.
	FormerStopTime time.Duration
	// Issuer is nil until the fleet authority has delegated to the site.
	Issuer *Issuer
	// Tokens is replaced, never modified.
	Tokens []Token
	// LostRevocations are those of a lost history that a gateway knows. They are not encoded, and no ledger's roster has any.
	LostRevocations []RevokedToken
}

// GenesisVersion is the version of a roster that no ledger has changed.
const GenesisVersion = 1

// IsGenesis reports whether no ledger has changed the roster.
func (r *Roster) IsGenesis() bool { return r.Version == GenesisVersion }

// HasGenesisMembers is also true for the roster with which a site's first history begins. No two such rosters differ in a member.
func (r *Roster) HasGenesisMembers() bool {
	return r.IsGenesis() || r.Version == history.Number(1).BaseRosterVersion()
}

// History returns the history that wrote the roster. It is zero for a genesis roster, and for one of an earlier release.
func (r *Roster) History() history.Identity {
	return history.Identity{Number: history.OfRosterVersion(r.Version), ID: r.HistoryID}
}

// Find returns the index of the member that has name and is not removed.
func (r *Roster) Find(name string) (index memberset.Index, found bool) {
	index, found = r.FindLatest(name)
	return index, found && !r.Members[index].Removed
}

// FindLatest returns the index of the last member enrolled as name, even if it is removed.
func (r *Roster) FindLatest(name string) (index memberset.Index, found bool) {
	for i := len(r.Members) - 1; i >= 0 && name != ""; i-- {
		if r.Members[i].Name == name {
			return memberset.Index(i), true
		}
	}
	return 0, false
}

// GetMember returns the member at index, even if it is removed, or nil if this version has no such index.
func (r *Roster) GetMember(index memberset.Index) *Member {
	if int(index) >= len(r.Members) {
		return nil
	}
	return &r.Members[index]
}

// IsTokenRevoked reports whether this site has revoked the token with id.
func (r *Roster) IsTokenRevoked(id string) bool {
	hasID := func(token RevokedToken) bool { return token.ID == id }
	return slices.ContainsFunc(r.RevokedTokens, hasID) || slices.ContainsFunc(r.LostRevocations, hasID)
}

// CloneNextVersion returns a copy with the next version. The caller may modify
// its slices, but must replace the maps and slices within a member.
func (r *Roster) CloneNextVersion() *Roster {
	return &Roster{
		Site:          r.Site,
		Version:       r.Version + 1,
		HistoryID:     r.HistoryID,
		Zones:         slices.Clone(r.Zones),
		Members:       slices.Clone(r.Members),
		Voters:        slices.Clone(r.Voters),
		RevokedTokens: slices.Clone(r.RevokedTokens),
		Settings:      r.Settings,
		Duplicates:    r.Duplicates.Clone(),

		FormerStopTime: r.FormerStopTime,
		Issuer:         r.Issuer,
		Tokens:         r.Tokens,
	}
}
