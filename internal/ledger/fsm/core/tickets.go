package core

import (
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

// NewForgottenCallError returns the refusal of a call whose earlier copy may have taken effect.
func (s *StateCore) NewForgottenCallError() *protocol.Error {
	return protocol.Errorf(protocol.Gone, protocol.TicketParameter, "site %s no longer has the results of all calls since the ticket; "+
		"an earlier copy of the call may have taken effect, so check the state before a new call", s.SiteName)
}

// siteOrder has the indexes of the last commands for what belongs to no member.
type siteOrder struct {
	SettingsIndex uint64 `cbor:"1,keyasint,omitempty"`
	VotersIndex   uint64 `cbor:"2,keyasint,omitempty"`
	// UnknownNameIndex is shared by all names that the roster lacks. Only their removals raise it, so enrollments of
	// different names never refuse each other.
	UnknownNameIndex uint64 `cbor:"3,keyasint,omitempty"`
	// ZoneIndexes has the zones that a command has declared, and is replaced, never modified. LastZoneIndex is its highest value.
	ZoneIndexes   map[string]uint64 `cbor:"20,keyasint,omitempty"`
	LastZoneIndex uint64            `cbor:"21,keyasint,omitempty"`
}

// IssueTicket names the applied state. now is a reading of the upper clock that is not in the future.
func (s *StateCore) IssueTicket(now ledgertime.Upper) ticket.Ticket {
	return ticket.Ticket{
		Epoch: s.Tickets.Epoch, Index: s.Tickets.Index, MessageNumber: s.LastNumber, Timeline: s.Timeline, Time: int64(now),
	}
}
