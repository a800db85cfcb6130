package run

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// converter turns answers of the API into observations. It relies on what
// verifyIndexes verifies: that a member's index is its offset within its site.
type converter struct {
	scenario                 *scenario.Scenario
	nodeIndexes, siteIndexes map[string]int
}

func newConverter(s *scenario.Scenario) *converter {
	return &converter{scenario: s, nodeIndexes: s.IndexNodesByName(), siteIndexes: s.IndexSitesByName()}
}

func (c *converter) convertStatus(status *client.Status, err error) (checker.Observation, error) {
	if err != nil {
		return checker.Observation{}, convertError(err)
	}
	convertCounts := func(counts client.Counts) checker.Counts {
		return checker.Counts{Total: counts.Total, Delivered: counts.Delivered, Pending: counts.Pending, Refused: counts.Refused}
	}
	unverifiedCount := 0
	for _, site := range status.UnverifiedSites {
		unverifiedCount += status.Sites[site].Required.Delivered
	}
	return checker.Observation{Outcome: checker.Outcome(status.Outcome), Status: &checker.Status{
		ID: status.ID, Sequence: status.Sequence, Size: uint32(status.Size), SHA256: status.SHA256, ThresholdCount: status.ThresholdCount,
		Targets: convertCounts(status.Targets), Required: convertCounts(status.Required), IsExpired: status.Expired,
		HasUnverifiedSite: len(status.UnverifiedSites) > 0, UnverifiedDeliveredCount: unverifiedCount,
		HasLostHistory: status.Cause == string(protocol.FailureHistoryLost),
	}, UnresolvedSites: load.ConvertSites(status.UnresolvedSites, c.siteIndexes)}, nil
}

func (c *converter) addPeer(observation *checker.Observation, peer *client.Peer) error {
	index, isKnown := c.nodeIndexes[peer.Name]
	if !isKnown {
		return &load.Rejection{Detail: fmt.Sprintf("the API lists peer %q, which is not in the fleet", peer.Name)}
	}
	site := c.scenario.Nodes[index].SiteIndex
	members := memberset.Of(memberset.Index(index - c.scenario.Sites[site].FirstNode))
	observation.AddGroup(checker.Group{Site: site, State: checker.ParseState(string(peer.State), peer.Reason), Members: members}, peer.Required)
	return nil
}

func (c *converter) addGroup(observation *checker.Observation, peers *client.PeerGroup) error {
	site, isKnown := c.siteIndexes[peers.Site]
	if !isKnown || slices.ContainsFunc(peers.Ranges, func(r client.IndexRange) bool { return r[0] < 0 || r[1] >= c.scenario.Sites[site].NodeCount }) {
		return &load.Rejection{Detail: fmt.Sprintf("the API lists members %v of site %q, which are not in the fleet", peers.Ranges, peers.Site)}
	}
	group := checker.Group{Site: site, State: checker.ParseState(string(peers.State), peers.Reason)}
	for _, indexes := range peers.Ranges {
		for index := indexes[0]; index <= indexes[1]; index++ {
			group.Members.Add(memberset.Index(index))
		}
	}
	observation.AddGroup(group, peers.Required)
	return nil
}
