package api

import (
	"maps"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func (x *exchange) listPeers() error {
	query := &protocol.PeersQuery{
		State:        parseOptional(&x.query, "state", protocol.ParsePeerState),
		RequiredOnly: x.query.getFlag("required_only"),
		FailedOnly:   x.query.getFlag("has_result"),
		Limit:        x.query.getInteger("limit", protocol.MaxPeerLimit),
		After:        x.query.values.Get("after"),
	}
	var err error
	if query.ID, err = x.getMessageID(); err != nil {
		return err
	}
	response, err := x.callLedger(query.ID.Sender.Site(), &protocol.Request{Operation: query}, ledgerTimeout)
	if err != nil {
		return err
	}
	peers := slices.DeleteFunc(slices.Clone(response.Peers.Peers), func(peer protocol.Peer) bool { return !x.claims.AllowsSite(peer.Site) })
	presence := x.fetchPresence(peers)
	page := client.PeerPage{Peers: make([]client.Peer, len(peers)), Next: response.Peers.Next, UnresolvedSites: response.Peers.Unresolved.Names}
	for i := range peers {
		page.Peers[i] = convert.Peer(&peers[i], presence[peers[i].Site])
		addStall(&page.Peers[i], query.ID, convert.FindMember(presence[peers[i].Site], peers[i].Index))
		if peers[i].Name == "" {
			page.Peers[i].Name = getMemberName(peers[i].Site, roster.FindSite(peers[i].Site, x.gateway.GetRosters()), peers[i].Index)
		}
	}
	return writeJSON(x, http.StatusOK, page)
}

// fetchPresence returns the members, by index, of each site that has pending or unapplied peers and answers in time.
func (x *exchange) fetchPresence(peers []protocol.Peer) map[string][]protocol.Member {
	pending := map[string]memberset.Set{}
	for i := range peers {
		if peer := &peers[i]; peer.State == protocol.PeerPending || peer.State == protocol.PeerDelivered && !peer.Applied {
			members := pending[peer.Site]
			members.Add(peer.Index)
			pending[peer.Site] = members
		}
	}
	sites := slices.Collect(maps.Keys(pending))
	presence := map[string][]protocol.Member{}
	for i, result := range fanOut(sites, func(site string) ([]protocol.Member, error) {
		return x.fetchMembers(site, protocol.MembersQuery{Indexes: pending[site], PresenceOnly: true, IncludeRemoved: true}, presenceTimeout)
	}) {
		if result.err == nil {
			presence[sites[i]] = result.value
		}
	}
	return presence
}

// addStall explains the state of peer for the message with id, if member, which may be nil, is stalled at or before it.
func addStall(peer *client.Peer, id message.ID, member *protocol.Member) {
	if member == nil {
		return
	}
	for _, stall := range member.Stalls {
		switch {
		case stall.ID.Sender != id.Sender || stall.ID.Serial.After(id.Serial):
			continue
		case stall.Cause == wire.StallDecoder && peer.State == client.StatePending && !member.StorageFailed:
			peer.Cause = client.CauseDecoderUnavailable
		case stall.Cause == wire.StallApplication && peer.State == client.StateDelivered && !peer.Applied:
			peer.Cause = client.CauseApplicationBlocked
		default:
			continue
		}
		if peer.Detail = stall.Detail; stall.ID != id {
			peer.BlockedBy = stall.ID.String()
		}
	}
}

// getMemberName returns SITE#INDEX for a member that gossip has not yet brought to this gateway.
func getMemberName(site string, siteRoster *roster.Roster, index memberset.Index) string {
	return roster.GetMemberName(site, siteRoster, index)
}
