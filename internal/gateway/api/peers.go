package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/client"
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
		page.Peers[i] = convertPeer(&peers[i], presence[peers[i].Site])
		addStall(&page.Peers[i], query.ID, findMember(presence[peers[i].Site], peers[i].Index))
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

func convertPeer(peer *protocol.Peer, sitePresence []protocol.Member) client.Peer {
	result := client.Peer{Name: peer.Name, Site: peer.Site, Index: int(peer.Index), PeerState: client.PeerState{
		State: client.State(peer.State.String()), Required: peer.Required, Reason: peer.Reason.String(), Detail: peer.Detail,
		LateReceipt: peer.LateReceipt, Applied: peer.Applied,
	}}
	if reported := peer.Result; reported != nil {
		result.Result = &client.Result{Status: client.ResultFailed, Code: reported.Code, Detail: reported.Detail, DetailOmitted: reported.IsDetailOmitted}
	}
	if peer.State != protocol.PeerPending {
		return result
	}
	if peer.BlockedBy != nil {
		result.BlockedBy = peer.BlockedBy.String()
	}
	member := findMember(sitePresence, peer.Index)
	if member == nil {
		result.Cause = client.CauseSiteUnreachable
		return result
	}
	result.LastSeenAt = member.LastSeenAt.UTC()
	switch {
	case member.Connection == protocol.Unreachable:
		result.Cause = client.CauseUnreachable
	case member.StorageFailed:
		result.Cause, result.Detail = client.CauseStorageFull, "the device's disk is full or failing"
	case peer.BlockedBy != nil:
		result.Cause = client.CauseBlocked
	case member.Transferring:
		result.Cause = client.CauseTransferring
	}
	return result
}

// findMember returns the member with index, or nil.
func findMember(sitePresence []protocol.Member, index memberset.Index) *protocol.Member {
	position, isFound := slices.BinarySearchFunc(sitePresence, index, func(m protocol.Member, index memberset.Index) int { return cmp.Compare(m.Index, index) })
	if !isFound {
		return nil
	}
	return &sitePresence[position]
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
