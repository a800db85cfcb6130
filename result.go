package kernwick

import (
	"context"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// MaxResultDetailBytes bounds the detail of [Node.ReportFailure].
const MaxResultDetailBytes = receipt.MaxResultDetailLength

var (
	// ErrInvalidResult is wrapped by the error for a bad code or detail of [Node.ReportFailure].
	ErrInvalidResult = inbox.ErrInvalidResult
	// ErrTooManyResults is wrapped by the error of [Node.ReportFailure] while 256 earlier results wait for their senders' sites.
	ErrTooManyResults = inbox.ErrTooManyResults
)

// ReportFailure tells the publisher that the program could not act on the message with id, before or after its commit.
// code has 1 to 64 printable ASCII characters without spaces, and detail is UTF-8. Only the first report of a message counts.
//
// It returns once the result is on the node's disk, from where it reaches the message's status also after a crash or an outage.
// The message stays delivered. Pass id to [Cursor.Skip], so that it does not become applied.
// An id that the node has not delivered yet fails with [ErrNotStored].
func (n *Node) ReportFailure(ctx context.Context, id ID, code, detail string) error {
	return n.daemon.ReportResult(ctx, receipt.Result{ID: importID(id), Code: code, Detail: detail})
}
