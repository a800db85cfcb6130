// Package charter decides how a history of a site's ledger begins.
//
// An operator's command surveys the gateways, passes their reports to Plan, and sends the resulting Charter to its
// voters. Nothing else creates a history. The package performs no I/O and reads no clock.
package charter

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// RuleVersion numbers the rules by which a ledger applies its log. A log is valid only under the rules that wrote it,
// so a voter never opens a log of another version, nor exchanges a message with a voter of one. Absent, it is 1.
type RuleVersion uint8

// CurrentRuleVersion must be raised by a release that changes the effect or the encoding of any entry or snapshot.
// packaging/converter must then export the logs of the former version.
const CurrentRuleVersion RuleVersion = 2

// Kind is the command that begins a history. The values are stored.
type Kind uint8

// The kinds.
const (
	// Start begins the first history of a site.
	Start Kind = iota + 1
	// Recover continues the best log that survives, or none.
	Recover
	// Upgrade continues the converted state of an earlier release.
	Upgrade
	// Restore continues a backup.
	Restore
)

// Continuity says what is known of the committed entries of the history that a charter replaces. The values are stored.
type Continuity uint8

// The continuities, from the weakest.
const (
	// ContinuityUnknown means that entries may be lost, and that excluded voters may still run that history.
	ContinuityUnknown Continuity = iota
	// ContinuityMajority means that every voter takes part, a majority with original disks. That history has ended.
	ContinuityMajority
	// ContinuityComplete means that every voter takes part with its original disk. No entry is lost.
	ContinuityComplete
)

// LogEnd is the last entry of a log.
type LogEnd struct {
	History  history.Identity `cbor:"1,keyasint,omitzero"`
	Position history.Position `cbor:"2,keyasint,omitzero"`
}

// IsEmpty reports whether the log has no entry.
func (e LogEnd) IsEmpty() bool { return e.Position.Index == 0 }

// Import names a log that every voter has been given, apart from its own.
type Import struct {
	// ID is not 0.
	ID  uint64           `cbor:"1,keyasint"`
	End history.Position `cbor:"2,keyasint"`
}

// Voter is one of the first voters of a history.
type Voter struct {
	Name   string       `cbor:"1,keyasint"`
	Member roster.Voter `cbor:"2,keyasint"`
	// RunNonce is that of the voter's report, so that a later process refuses a delayed charter.
	RunNonce uint64 `cbor:"3,keyasint"`
	// KeepsLog means that the base has every entry that this voter's log has committed. Any other log is moved aside.
	KeepsLog bool `cbor:"4,keyasint,omitempty"`
}

// Charter is the operator's decision to begin a history. Each of its voters stores it, and it is that history's first
// log entry.
type Charter struct {
	History history.Identity `cbor:"1,keyasint"`
	Kind    Kind             `cbor:"2,keyasint"`
	// Base is the log that the history continues. It is empty if there is none.
	Base       LogEnd     `cbor:"3,keyasint,omitzero"`
	Continuity Continuity `cbor:"4,keyasint,omitempty"`
	// ImportID, unless 0, is the ID of the Import that is the base.
	ImportID uint64  `cbor:"5,keyasint,omitempty"`
	Voters   []Voter `cbor:"6,keyasint,omitempty"`
	// Excluded names the former voters that did not answer or have a failing disk.
	Excluded []string `cbor:"7,keyasint,omitempty"`
	// Roster is the newest that the gateways know, and Removals has all that any of them has seen. See BuildRoster.
	Roster   *roster.Roster  `cbor:"8,keyasint,omitempty"`
	Removals roster.Removals `cbor:"9,keyasint,omitzero"`
	// Sites names the sites of the fleet. The ledger serves only once it has the roster of each.
	Sites []string `cbor:"10,keyasint,omitempty"`
	// Bindings replace those of the roster, which may be older than the fleet directory.
	Bindings []roster.Binding `cbor:"20,keyasint,omitempty"`
	// Caller names the operator's token.
	Caller string `cbor:"11,keyasint,omitempty"`
	// RuleVersion is that of the gateway that has planned the charter.
	RuleVersion RuleVersion `cbor:"12,keyasint,omitempty"`
}

// FindVoter returns the voter with name, or nil.
func (c *Charter) FindVoter(name string) *Voter {
	if index := slices.IndexFunc(c.Voters, func(voter Voter) bool { return voter.Name == name }); index >= 0 {
		return &c.Voters[index]
	}
	return nil
}

// ListVoterNames returns the names of Voters.
func (c *Charter) ListVoterNames() (names []string) {
	for _, voter := range c.Voters {
		names = append(names, voter.Name)
	}
	return names
}
