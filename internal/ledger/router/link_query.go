package router

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/transport/dial"
)

// forwardLinkQuery runs on the leader of site. It dials a relay to which it has no link, for the duration of the query.
func (r *Router) forwardLinkQuery(now monotonic.Time, site string, query protocol.LinkQuery, respond func(*protocol.Response)) (cancel func()) {
	query.IsForwarded = true
	poll := r.startPoll(now, site, []string{query.Relay}, &query, linkQueryTimeout, func(_ monotonic.Time, targets []pollTarget) {
		if response := targets[0].response; response != nil {
			respond(response)
		} else {
			rejectRequest(respond, protocol.Unavailable, "", fmt.Sprintf("relay %s did not answer within %s", query.Relay, linkQueryTimeout))
		}
	})
	if own := r.config.Directory.Get(site); own != nil {
		if home, index := roster.FindMember(query.Relay, []*roster.Roster{own}); home != nil && home.Members[index].Role == identity.Relay {
			r.config.Pool.Update(now, &poll.dialSet, []dial.Target{{Name: query.Relay, Address: home.Members[index].Address}})
		}
	}
	return poll.cancel
}
