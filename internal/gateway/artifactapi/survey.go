package artifactapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
)

// survey is one concurrent read of an artifact at its origin and in the sites.
type survey struct {
	// origin is nil if the origin has not answered, for the reason originErr.
	origin    *protocol.ArtifactDescription
	originErr error
	// sites ascends by name.
	sites []*siteAnswer
}

type siteAnswer struct {
	name string
	// peers is nil if the site has not answered, for the reason err.
	peers *protocol.ArtifactPeers
	err   error
}

// runSurvey sends query to sites. It asks them without waiting for the origin, and then drops those that cannot have the artifact.
func runSurvey(x Exchange, query protocol.ArtifactPeersQuery, sites []string) (*survey, error) {
	ctx, cancel := context.WithTimeout(x.GetRequest().Context(), siteTimeout)
	result, originRead := &survey{}, make(chan struct{})
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	finished := map[string]chan struct{}{}
	for _, name := range sites {
		site, done := &siteAnswer{name: name}, make(chan struct{})
		result.sites, finished[name] = append(result.sites, site), done
		calls.Go(func() {
			defer close(done)
			site.readPeers(ctx, x, query)
			if <-originRead; site.peers != nil && result.origin != nil && result.origin.Plan.Revision.After(site.peers.Revision) {
				// Its devices lack the versions that the origin has assigned, whatever its own plan says.
				withPlan := query
				withPlan.Plan = &result.origin.Plan
				site.readPeers(ctx, x, withPlan)
			}
		})
	}
	response, err := x.QueryLedger(ctx, query.Artifact.Site(), &protocol.ArtifactsQuery{Artifact: query.Artifact}, siteTimeout)
	if result.originErr = err; err == nil {
		result.origin = &response.Artifacts[0]
	}
	close(originRead)
	if err != nil && client.GetStatusCode(err) != http.StatusServiceUnavailable {
		return nil, err
	}
	selectors := result.parseSelectors()
	result.sites = slices.DeleteFunc(result.sites, func(site *siteAnswer) bool {
		isAssigned := slices.ContainsFunc(selectors, func(selector *labelselector.Selector) bool { return selector.AllowsSite(site.name) })
		if result.origin != nil && !isAssigned && !slices.Contains(result.origin.Sites, site.name) {
			return true
		}
		<-finished[site.name]
		// A site that no assignment names has no device that could lack a version, unless it follows a lost change.
		return result.origin != nil && !isAssigned && (site.peers == nil || site.peers.Counts == protocol.ArtifactCounts{})
	})
	return result, nil
}

func (s *siteAnswer) readPeers(ctx context.Context, x Exchange, query protocol.ArtifactPeersQuery) {
	response, err := x.QueryLedger(ctx, s.name, &query, siteTimeout)
	if s.peers, s.err = nil, err; err == nil {
		s.peers = response.ArtifactPeers
	}
}

// parseSelectors returns the selectors of the origin's assignments, which its ledger has validated.
func (s *survey) parseSelectors() (selectors []*labelselector.Selector) {
	if s.origin == nil {
		return nil
	}
	for i := range s.origin.Plan.Assignments {
		if selector, err := labelselector.Parse(s.origin.Plan.Assignments[i].To); err == nil {
			selectors = append(selectors, selector)
		}
	}
	return selectors
}

// describeSite compares the site's plan with that of the origin.
func (s *survey) describeSite(site *siteAnswer) (state, detail string) {
	switch {
	case site.peers == nil:
		return client.SiteUnknown, getDetail(site.err)
	case s.origin == nil:
		return client.SiteUnknown, "the counts are for the site's own copy of the assignments: " + getDetail(s.originErr)
	case s.isLost(site.peers.Revision) || s.isLost(site.peers.StoppedAt):
		return client.SiteAhead, "the site follows a change that the origin has lost; assign a version again"
	case s.origin.Plan.Revision.After(site.peers.Revision):
		return client.SiteBehind, s.origin.Refusals[site.name]
	default:
		return client.SiteSynchronized, ""
	}
}

// isLost reports whether revision is of a change that the origin has lost.
func (s *survey) isLost(revision protocol.Revision) bool {
	return revision.After(s.origin.Plan.Revision) && revision.Epoch < s.origin.LossEpoch
}

func getDetail(err error) string {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem.Detail
	}
	return err.Error()
}

// summarize returns the status without its peers.
func (s *survey) summarize(name string) *client.ArtifactStatus {
	status := &client.ArtifactStatus{Artifact: name, Complete: s.origin != nil, Sites: []client.ArtifactSite{}, Peers: []client.ArtifactPeer{}}
	for _, site := range s.sites {
		converted := client.ArtifactSite{Site: site.name}
		converted.State, converted.Detail = s.describeSite(site)
		if site.peers != nil {
			addCounts(&converted.Devices, site.peers.Counts)
			addCounts(&status.Devices, site.peers.Counts)
			for _, count := range site.peers.Versions {
				converted.Versions = append(converted.Versions, client.VersionCount{Version: count.Name, Assigned: count.AssignedCount, Held: count.HeldCount})
			}
		}
		status.Sites = append(status.Sites, converted)
		status.Complete = status.Complete && converted.State == client.SiteSynchronized && converted.Devices.Current == converted.Devices.Total
	}
	return status
}
