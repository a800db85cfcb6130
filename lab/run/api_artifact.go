package run

import (
	"errors"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

const artifactName = string(scenario.ArtifactName)

func (a *httpAPI) PutVersion(route load.Route, version string, payload []byte, done func(error)) {
	gateways := a.getClient(route)
	a.loop.startAction(func() error {
		_, err := gateways.PutVersion(a.loop.ctx, artifactName, version, scenario.PayloadVersions.GetContentType(), payload)
		return convertError(err)
	}, done)
}

func (a *httpAPI) AssignVersion(route load.Route, id, selector, version string, done func(error)) {
	gateways := a.getClient(route)
	a.loop.startAction(func() error {
		_, err := gateways.Assign(a.loop.ctx, artifactName, id, client.AssignmentRequest{Version: version, To: selector})
		return convertError(err)
	}, done)
}

func (a *httpAPI) ListArtifactPeers(route load.Route, site int, done func(checker.ArtifactAnswer, error)) {
	gateways, name := a.getClient(route), a.scenario.Sites[site].Name
	startCall(a.loop, func() (answer checker.ArtifactAnswer, err error) {
		status, err := gateways.GetArtifactStatus(a.loop.ctx, artifactName, client.ArtifactQuery{Selector: "site=" + name, Limit: client.MaxArtifactPeerLimit})
		if err != nil {
			return answer, convertError(err)
		}
		index := slices.IndexFunc(status.Sites, func(listed client.ArtifactSite) bool { return listed.Site == name })
		if index < 0 || status.Sites[index].State == client.SiteUnknown {
			return answer, errors.New("the state of site " + name + " is unknown")
		}
		answer.HasOwnPlan = status.Sites[index].State == client.SiteSynchronized
		for _, peer := range status.Peers {
			answer.Peers = append(answer.Peers, checker.ArtifactPeer{
				Node: a.nodeIndexes[peer.Name], Assigned: scenario.ParseVersion(peer.Assigned), Held: scenario.ParseVersion(peer.Has),
				IsCurrent: peer.State == client.ArtifactCurrent,
			})
		}
		return answer, nil
	}, done)
}
