package convert

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Status converts the status of a message, with its outcome at level.
func Status(status *protocol.Status, level protocol.Level) *client.Status {
	result := &client.Status{
		ID:              status.ID.String(),
		Sender:          string(status.ID.Sender),
		Sequence:        status.ID.Serial.Sequence,
		Outcome:         client.Outcome(status.GetOutcome(level).String()),
		Cause:           string(status.Cause),
		UnresolvedSites: status.Unresolved.Names,
		UnverifiedSites: status.Unresolved.Unverified,
		ThresholdCount:  status.ThresholdCount,
		Targets:         convertCounts(status.Targets),
		Required:        convertCounts(status.Required),
		Sites:           make(map[string]client.SiteCounts, len(status.Sites)),
		Priority:        status.Priority.String(),
		MinFormat:       int(status.MinFormat),
		Subject:         status.Subject,
		ContentType:     status.ContentType,
		Attributes:      make(map[string]string, len(status.Attributes)),
		Size:            int(status.Size),
		SHA256:          status.Digest.String(),
		AcceptedAt:      status.AcceptedAt.UTC(),
		CompletedAt:     status.CompletedAt.UTC(),
		ExpiresAt:       status.ExpiresAt.UTC(),
		Retention:       client.Duration(status.Retention),
		Expired:         status.Expired,
		Superseded:      status.Superseded,
		Replayed:        status.Replayed,
		FailedResults:   status.ResultCount,
	}
	for _, site := range status.Sites {
		result.Sites[site.Site] = client.SiteCounts{
			Targets: convertCounts(site.Targets), Required: convertCounts(site.Required), RosterVersion: site.RosterVersion,
		}
	}
	for _, attribute := range status.Attributes {
		result.Attributes[attribute.Key] = attribute.Value
	}
	for _, id := range status.BlockedBy {
		result.BlockedBy = append(result.BlockedBy, id.String())
	}
	return result
}

func convertCounts(counts protocol.Counts) client.Counts {
	return client.Counts{Total: counts.Total, Delivered: counts.Delivered, Pending: counts.Pending, Refused: counts.Refused, Applied: counts.Applied}
}

// Peer converts one target. The cause of a pending one comes from sitePresence, and is an unreachable site if that lacks it.
func Peer(peer *protocol.Peer, sitePresence []protocol.Member) client.Peer {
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
	member := FindMember(sitePresence, peer.Index)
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

// Refusal returns the state of the members of refusal.
func Refusal(refusal protocol.Refusal, hasLateReceipt bool) client.PeerState {
	return client.PeerState{State: client.StateRefused, Reason: refusal.Reason.String(), Detail: refusal.Detail, LateReceipt: hasLateReceipt}
}

// FindMember returns the member with index, or nil.
func FindMember(sitePresence []protocol.Member, index memberset.Index) *protocol.Member {
	position, isFound := slices.BinarySearchFunc(sitePresence, index, func(m protocol.Member, index memberset.Index) int { return cmp.Compare(m.Index, index) })
	if !isFound {
		return nil
	}
	return &sitePresence[position]
}
