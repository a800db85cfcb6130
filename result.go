package kernwick

import (
	"context"
	"fmt"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// MaxResultDetailBytes bounds the detail of [Node.ReportFailure].
const MaxResultDetailBytes = receipt.MaxResultDetailLength

var (
	// ErrInvalidResult is wrapped by the error for a bad code or detail of [Node.ReportFailure].
	ErrInvalidResult = inbox.ErrInvalidResult
	// ErrTooManyResults is wrapped by the error of [Node.ReportFailure] while 256 earlier results wait for their senders' sites, 16 of them of this sender.
	ErrTooManyResults = inbox.ErrTooManyResults
)

// ReportFailure tells the publisher that the program could not act on the message with id, before or after its commit.
// code has 1 to 64 printable ASCII characters without spaces, and detail is UTF-8. Only the first report of a message counts.
//
// It returns once the result is on the node's disk, from where it reaches the message's status also after a crash or an outage.
// The message stays delivered. Pass id to [Cursor.Skip], so that it does not become applied.
// The id of a gap notice, or of a message that the node has not delivered, fails with [ErrNotStored].
func (n *Node) ReportFailure(ctx context.Context, id ID, code, detail string) error {
	if id.isGap() {
		return fmt.Errorf("id %s is that of a gap notice, and a result needs a delivered message: %w", id, ErrNotStored)
	}
	return n.daemon.ReportResult(ctx, receipt.Result{ID: importID(id), Code: code, Detail: detail})
}
