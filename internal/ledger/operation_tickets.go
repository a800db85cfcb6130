package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// TicketQuery is a linearizable read of nothing but Response.Ticket, which then follows every acknowledged command.
type TicketQuery struct{}

func (s submission) submitTicketQuery() *Error {
	return s.answerQuery(func(monotonic.Time, *Response) {})
}
