package distribution

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// WriteAnswer fills in the response to an operation on artifacts, after its commit or its linearizable read.
func (d *Distributor) WriteAnswer(now monotonic.Time, request *protocol.Request, response *protocol.Response) {
	switch o := request.Operation.(type) {
	case *protocol.StartRollout:
		response.Artifacts, response.Err = d.describeStart(now, o.Artifact, request.Nonce)
	case *protocol.StoreVersion:
		if o.Artifact.Site() == d.config.State.SiteName {
			response.Artifacts, response.Err = d.describeArtifacts(now, o.Artifact)
		}
	case protocol.ArtifactChange:
		response.Artifacts, response.Err = d.describeArtifacts(now, o.GetArtifact())
	case *protocol.ArtifactsQuery:
		response.Artifacts, response.Err = d.describeArtifacts(now, o.Artifact)
	case *protocol.InstallPlan:
		response.Installation = d.registry.DescribeInstallation(&o.Plan)
	case *protocol.PlansQuery:
		response.Plans = d.reportPlans(now, o.Origin)
	case *protocol.ArtifactPeersQuery:
		response.ArtifactPeers, response.Err = d.listPeers(now, o)
	case *protocol.VersionQuery:
		response.VersionPart, response.Err = d.registry.ReadVersion(o)
	}
}

// describeStart omits the rollouts after the one that the call with nonce has started, since a copy of that call may arrive late.
func (d *Distributor) describeStart(now monotonic.Time, name artifact.Name, nonce uint64) ([]protocol.ArtifactDescription, *protocol.Error) {
	descriptions, err := d.describeArtifacts(now, name)
	if err != nil {
		return nil, err
	}
	rollouts := descriptions[0].Rollouts
	position := slices.IndexFunc(rollouts, func(other protocol.RolloutDescription) bool { return other.Rollout.Nonce == nonce })
	if position < 0 {
		return nil, protocol.Errorf(protocol.Gone, "artifact", "the call has started a rollout of %q, which later ones have displaced", name)
	}
	descriptions[0].Rollouts = rollouts[position:]
	return descriptions, nil
}

func (d *Distributor) describeArtifacts(now monotonic.Time, name artifact.Name) ([]protocol.ArtifactDescription, *protocol.Error) {
	descriptions, err := d.registry.DescribeArtifacts(name)
	for i := range descriptions {
		description := &descriptions[i]
		description.Rollouts, description.Refusals = d.describeRollouts(now, d.registry.FindArtifact(description.Plan.Artifact)), map[string]string{}
		for _, site := range d.sites {
			if transfer := site.transfers[description.Plan.Artifact]; transfer != nil && transfer.refusal != "" {
				description.Refusals[site.name] = transfer.refusal
			}
		}
	}
	return descriptions, err
}

func (d *Distributor) listPeers(now monotonic.Time, query *protocol.ArtifactPeersQuery) (*protocol.ArtifactPeers, *protocol.Error) {
	answer, err := d.registry.ListPeers(query)
	if err != nil {
		return nil, err
	}
	sender := query.Artifact.GetSender(d.config.State.SiteName)
	for i := range answer.Peers {
		member := protocol.Member{Index: answer.Peers[i].Index}
		d.config.DescribePresence(now, &member)
		addPresence(&answer.Peers[i], &member, sender)
	}
	return answer, nil
}

// addPresence replaces the cause of a pending peer if the relays know a more specific one.
func addPresence(peer *protocol.ArtifactPeer, member *protocol.Member, sender message.Sender) {
	if !member.LastSeenAt.IsZero() {
		peer.LastSeenAt = ledgertime.Wall(member.LastSeenAt.UnixNano())
	}
	ledgerCauses := []protocol.ArtifactCause{protocol.ArtifactSiteBehind, protocol.ArtifactSiteHeld, protocol.ArtifactAdmissionLost, protocol.ArtifactDuplicateKey}
	if peer.State != protocol.ArtifactPending || slices.Contains(ledgerCauses, peer.Cause) {
		return
	}
	isDelivered := peer.Cause == protocol.ArtifactNotApplied
	for _, stall := range member.Stalls {
		switch {
		case stall.ID.Sender != sender:
		case stall.Cause == wire.StallDecoder && !isDelivered:
			peer.Cause, peer.Detail = protocol.ArtifactDecoderUnavailable, stall.Detail
		case stall.Cause == wire.StallApplication && isDelivered:
			peer.Cause, peer.Detail = protocol.ArtifactApplicationBlocked, stall.Detail
		}
	}
	switch {
	case member.Connection == protocol.Unreachable:
		peer.Cause = protocol.ArtifactDeviceUnreachable
	case member.StorageFailed:
		peer.Cause, peer.Detail = protocol.ArtifactStorageFull, "the device's disk is full or failing"
	case member.Transferring && (peer.Cause == "" || peer.Cause == protocol.ArtifactRestarted):
		peer.Cause = protocol.ArtifactTransferring
	}
}
