package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// resolveMember locates the authorized member that the path names as NAME or SITE/NAME. A removed member
// makes NAME ambiguous too: it keeps its position, so requests for it continue after a transfer to another site.
func (x *exchange) resolveMember() (site string, index memberset.Index, err error) {
	isQualified := strings.Contains(x.request.PathValue("name"), "/")
	site, index, err = x.findGossipedMember()
	// Any site may have enrolled the name of a removed member since.
	mayHaveSuccessor := err == nil && !isQualified && roster.FindSite(site, x.gateway.GetRosters()).Members[index].Removed
	if !mayHaveSuccessor && client.GetStatusCode(err) != http.StatusNotFound {
		return site, index, err
	}
	if err := x.refreshRosters(x.listSitesOfMemberName()); isUnavailable(err) && !isQualified {
		problem := x.convertError(err)
		problem.Detail += "; to ask only one site, write the name as SITE/NAME"
		return "", 0, problem
	} else if err != nil {
		return "", 0, err
	}
	return x.findGossipedMember()
}

// listSitesOfMemberName returns the permitted sites that can have the member that the path names.
func (x *exchange) listSitesOfMemberName() []*roster.Roster {
	qualifier, _, isQualified := strings.Cut(x.request.PathValue("name"), "/")
	sites := x.listPermittedRosters()
	if site := roster.FindSite(qualifier, sites); isQualified && site != nil {
		return []*roster.Roster{site}
	}
	return sites
}

func (x *exchange) findGossipedMember() (site string, index memberset.Index, err error) {
	text, name := x.request.PathValue("name"), x.getMemberName()
	qualifier, _, isQualified := strings.Cut(text, "/")
	candidates := slices.DeleteFunc(slices.Clone(x.gateway.GetRosters()), func(candidate *roster.Roster) bool {
		_, isFound := candidate.FindLatest(name)
		return !isFound || isQualified && candidate.Site != qualifier
	})
	isForbidden := func(candidate *roster.Roster) bool { return !x.claims.AllowsSite(candidate.Site) }
	if permitted := slices.DeleteFunc(slices.Clone(candidates), isForbidden); len(permitted) > 0 {
		candidates = permitted
	}
	switch {
	case len(candidates) == 0:
		return "", 0, newUnknownMemberProblem(text)
	case len(candidates) > 1:
		return "", 0, newProblem(http.StatusConflict, "name", name,
			"belongs to current or removed members of the sites %s and %s; write it as SITE/NAME", candidates[0].Site, candidates[1].Site)
	}
	index, _ = candidates[0].FindLatest(name)
	_, err = x.authorizeSite(candidates[0].Site, "name", name, http.StatusNotFound)
	return candidates[0].Site, index, err
}
