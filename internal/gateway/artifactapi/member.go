package artifactapi

import (
	"cmp"
	"sync"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
)

// ListMemberArtifacts returns the state of each artifact of site that is assigned to the member with name, and that the token covers.
// unknownReason is not empty if the list may lack some.
func ListMemberArtifacts(x Exchange, site, name string) (states []client.MemberArtifact, unknownReason string) {
	states = []client.MemberArtifact{}
	response, err := x.QueryLedger(x.GetRequest().Context(), site, &protocol.ArtifactsQuery{}, siteTimeout)
	if err != nil {
		return states, getDetail(err)
	}
	found, reasons := make([][]client.MemberArtifact, len(response.Artifacts)), make([]string, len(response.Artifacts))
	var calls sync.WaitGroup
	for i := range response.Artifacts {
		if artifactName := response.Artifacts[i].Plan.Artifact; isPermitted(x, artifactName) {
			calls.Go(func() { found[i], reasons[i] = readMemberArtifact(x, artifactName, site, name) })
		}
	}
	calls.Wait()
	for i := range found {
		states = append(states, found[i]...)
	}
	return states, cmp.Or(reasons...)
}

// readMemberArtifact returns at most one state.
func readMemberArtifact(x Exchange, name artifact.Name, site, memberName string) (states []client.MemberArtifact, unknownReason string) {
	allStates, _ := parseStates("")
	result, err := runSurvey(x, protocol.ArtifactPeersQuery{Artifact: name, Selector: "name=" + memberName, States: allStates}, []string{site})
	if err != nil {
		return nil, getDetail(err)
	}
	for _, answer := range result.sites {
		if answer.peers == nil {
			return nil, getDetail(answer.err)
		}
		var status client.ArtifactStatus
		result.addPeers(&status, peerCursor{}, 1)
		// A site that is behind has answered for the origin's plan.
		siteState, detail := result.describeSite(answer)
		if siteState == client.SiteBehind {
			detail = ""
		}
		for _, peer := range status.Peers {
			states = append(states, client.MemberArtifact{Artifact: string(name), ArtifactPeer: peer, Unverified: detail})
		}
	}
	return states, ""
}
