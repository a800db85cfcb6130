package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// ReportOwnPositions has the positions that devices have sent one relay. Each is accepted or refused by itself, and the answer
// has a Ticket and Refusals. It needs no nonce: a repeated report stands beside the later ones, as any delayed report does.
type ReportOwnPositions struct {
	Reports []OwnPosition `cbor:"1,keyasint,omitempty"`
}

func (*ReportOwnPositions) isOperation() {}

// OwnPosition is a SetPositions of the member Name for itself. It counts only if Incarnation holds the member's key.
type OwnPosition struct {
	_              struct{} `cbor:",toarray"`
	Name           string
	Incarnation    receipt.Incarnation
	Ticket         ticket.Ticket
	TTL, Lookahead time.Duration
	Zones          []string
}

// BuildRequest returns the equivalent report of a feed, or why that is invalid. It always states a ttl.
func (p *OwnPosition) BuildRequest() (*Request, *SetPositions, *Error) {
	report := &SetPositions{Positions: map[string][]string{p.Name: p.Zones}, TTL: p.TTL, Lookahead: p.Lookahead}
	if p.TTL == 0 {
		report.TTL = DefaultPositionTTL
	}
	return &Request{Caller: p.Name, Ticket: p.Ticket, Operation: report}, report, report.validate("", nil)
}
