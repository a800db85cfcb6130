package ledger

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (r *Replica) checkWatchCount() *protocol.Error {
	if limit := r.config.Limits.MaxWatchCount; r.leadership.watches.Len()+r.leadership.clearance.count >= limit {
		return protocol.Errorf(protocol.Overloaded, "", "the ledger of site %s has reached its limit of %d watches", r.config.Site, limit)
	}
	return nil
}

// watchMessage starts a watch of one message or of one sender. It must follow a linearizable read or a commit.
func (r *Replica) watchMessage(request *protocol.Request, c *protocol.Call) {
	query, watches := request.GetWatchQuery(), &r.leadership.watches
	if query.Sender != nil {
		if err := r.checkWatchCount(); err != nil {
			c.SendError(err)
			return
		}
		watches.AddSenderWatch(r.state, query.Sender, request.IsCallerBacklogged, c)
		return
	}
	e, err := r.state.FindEntry(query.ID)
	if err = cmp.Or(err, r.checkWatchCount()); err != nil {
		c.SendError(err)
		return
	}
	watches.AddMessageWatch(r.state, e, request, c)
}
