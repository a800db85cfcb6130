package sim

import (
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (a *engineAPI) PutVersion(route load.Route, version string, payload []byte, done func(error)) {
	stored := protocol.Version{Name: version, Size: uint32(len(payload)), Digest: message.ComputeDigest(payload), ContentType: scenario.PayloadVersions.GetContentType()}
	// A put is idempotent, and a new call must not get the result of one whose version a recovery has lost.
	request := protocol.Request{Nonce: a.sim.random.Uint64(), Operation: &protocol.StoreVersion{Artifact: scenario.ArtifactName, Version: stored, Payload: payload}}
	a.sendRequest(route, scenario.ArtifactName.Site(), request, func(_ *protocol.Response, err error) { done(err) })
}

// AssignVersion takes a ticket, as the real client does, so that a delayed copy cannot undo a later assignment.
func (a *engineAPI) AssignVersion(route load.Route, id, selector, version string, done func(error)) {
	origin := scenario.ArtifactName.Site()
	a.sendRequest(route, origin, protocol.Request{Operation: &protocol.TicketQuery{}}, func(response *protocol.Response, err error) {
		if err != nil {
			done(err)
			return
		}
		request := protocol.Request{Ticket: response.Ticket, Operation: &protocol.Assign{Artifact: scenario.ArtifactName, ID: id, To: selector, Version: version}}
		a.sendRequest(route, origin, request, func(_ *protocol.Response, err error) {
			a.sim.logger.Debug("version assigned", "version", version, "error", err)
			done(err)
		})
	})
}

func (a *engineAPI) ListArtifactPeers(route load.Route, site int, done func(checker.ArtifactAnswer, error)) {
	query := &protocol.ArtifactPeersQuery{Artifact: scenario.ArtifactName, States: []protocol.ArtifactState{
		protocol.ArtifactCurrent, protocol.ArtifactPending, protocol.ArtifactRefused, protocol.ArtifactFailed,
	}}
	a.sendRequest(route, a.sim.scenario.Sites[site].Name, protocol.Request{Operation: query}, func(response *protocol.Response, err error) {
		answer := checker.ArtifactAnswer{HasOwnPlan: true}
		if err == nil {
			for _, peer := range response.ArtifactPeers.Peers {
				answer.Peers = append(answer.Peers, checker.ArtifactPeer{
					Node: a.nodeIndexes[peer.Name], Assigned: scenario.ParseVersion(peer.Assigned), Held: scenario.ParseVersion(peer.Held),
					IsCurrent: peer.State == protocol.ArtifactCurrent,
				})
			}
		}
		done(answer, err)
	})
}
