package core

import (
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// PhaseState is replicated. The sets in it are replaced, never modified.
type PhaseState struct {
	Current protocol.Phase `cbor:"1,keyasint,omitempty"`
	// Reason tells an operator why the ledger is not serving, and Since from when.
	Reason string          `cbor:"2,keyasint,omitempty"`
	Since  ledgertime.Wall `cbor:"3,keyasint,omitempty"`
	// Hold is zero unless Current is PhaseHeld, and Evidence unless it is PhaseHalted.
	Hold     Hold     `cbor:"4,keyasint,omitzero"`
	Evidence Evidence `cbor:"5,keyasint,omitzero"`
}

// IsServing reports whether robots may get leases, and zones can be clear.
func (p *PhaseState) IsServing() bool { return p.Current == protocol.PhaseServing }

// Evidence is something that a node has from the site, and that no predecessor of the ledger's state has produced.
type Evidence struct {
	// Witness names that node, if it is known.
	Witness string `cbor:"1,keyasint,omitempty"`
	// Detail says what it has, and continues a sentence that begins with Witness.
	Detail string `cbor:"2,keyasint,omitempty"`
	// History is the number of the history that produced it, or 0 if that is unknown.
	History history.Number `cbor:"3,keyasint,omitempty"`
}

func (e Evidence) String() string {
	if e.Witness == "" {
		return "a node " + e.Detail
	}
	return e.Witness + " " + e.Detail
}

// AcceptsEvidence reports whether found would halt the ledger, or names a higher history than the evidence that has.
func (p *PhaseState) AcceptsEvidence(found Evidence) bool {
	return p.Current != protocol.PhaseHalted || found.History > p.Evidence.History
}

// CheckPhase refuses what a halted ledger does not accept. It still removes, so that a faulty witness can be removed
// before the recovery, and it still registers starts, whose robots get no lease.
func (s *StateCore) CheckPhase(operation protocol.Operation) *protocol.Error {
	if s.Phase.Current != protocol.PhaseHalted {
		return nil
	}
	switch operation.(type) {
	case *protocol.Remove, *protocol.RevokeToken, *protocol.SetVoters, *protocol.Register, *protocol.RecordConnections:
		return nil
	}
	return s.newHaltedError()
}

func (s *StateCore) newHaltedError() *protocol.Error {
	return protocol.Errorf(protocol.Halted, "site", "site %s is halted, because %s; see `kernwick sites recover --help`", s.SiteName, s.Phase.Reason)
}

// ListNames returns the names of members of the own site, by index.
func (s *SiteTable) ListNames(members memberset.Set) (names []string) {
	for index := range members.All() {
		names = append(names, s.Own.GetRoster().Members[index].Name)
	}
	return names
}
