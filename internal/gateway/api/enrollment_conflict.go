package api

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// confirmUniqueNames follows the commit of an enrollment. Each ledger checks a name only against gossiped rosters,
// so two sites can commit one name at once. Each enrollment therefore reads the other ledgers after its own commit:
// at least one of the two sees the other, and withdraws. A site that does not answer is skipped, so that it delays
// nobody; directory.Authorize and GET /v1/sites handle a duplicate that results from that.
// getQuery returns, for each site, a query that finds every member that may have the name of one of members.
func (x *exchange) confirmUniqueNames(memberSite string, members []protocol.Member, getQuery func(site string) protocol.MembersQuery) (conflict error) {
	sites := x.gateway.GetRosters()
	otherSites := map[string]string{}
	var withdrawn memberset.Set
	for i, result := range fanOut(sites, func(site *roster.Roster) ([]protocol.Member, error) {
		return x.fetchMembers(site.Site, getQuery(site.Site), fanOutTimeout)
	}) {
		if sites[i].Site != memberSite {
			for j := range result.value {
				otherSites[result.value[j].Name] = sites[i].Site
			}
		} else if result.err == nil {
			// An earlier copy of this request may have withdrawn a member.
			withdrawn = collectIndexes(members).Difference(collectIndexes(result.value))
		}
	}
	for i := range members {
		if members[i].Removed {
			continue // This is a copy of the call, and the name has been free since the removal.
		}
		if withdrawn.Contains(members[i].Index) {
			if isRemoved, err := x.isRemovedWithName(memberSite, &members[i]); err != nil {
				return err
			} else if isRemoved {
				continue
			}
		}
		if name := members[i].Name; otherSites[name] != "" {
			withdrawal := &protocol.Request{Operation: &protocol.Remove{Name: name, IsWithdrawal: true}}
			if _, err := x.callLedger(memberSite, withdrawal, ledgerTimeout); isUnavailable(err) {
				return err
			}
			conflict = newProblem(http.StatusConflict, "name", name, "was enrolled in site %s at the same time", otherSites[name])
		} else if withdrawn.Contains(members[i].Index) {
			conflict = newProblem(http.StatusConflict, "name", name, "was enrolled in another site at the same time")
		}
	}
	return conflict
}

// isRemovedWithName tells the removal of a member that is no longer listed from its withdrawal, which erases the name.
func (x *exchange) isRemovedWithName(site string, member *protocol.Member) (bool, error) {
	namesakes, err := x.fetchMembers(site, protocol.MembersQuery{Selector: "name=" + member.Name, IncludeRemoved: true}, ledgerTimeout)
	return slices.ContainsFunc(namesakes, func(other protocol.Member) bool { return other.Index == member.Index }), err
}

// isEnrollmentCopy reports whether an earlier copy of this call has succeeded with operation, which enrolls enrollments in site.
// The present owners of their names are then no reason to refuse it. Otherwise the caller must refuse the call, which may be cancelled now.
func (x *exchange) isEnrollmentCopy(site string, operation protocol.Operation, enrollments []protocol.Enroll) (bool, error) {
	callID := x.request.Header.Get(client.CallIDHeader)
	if callID == "" || !hasEnrolledAll(roster.FindSite(site, x.gateway.GetRosters()), enrollments) {
		return false, nil
	}
	// A cancellation returns the result of a known call. Unlike operation, it enrolls nobody in a ledger whose rosters are behind.
	cancellation := &protocol.Request{Caller: x.claims.Name, Operation: operation}
	cancellation.Nonce = protocol.ComputeNonce(callID, cancellation)
	cancellation.Operation = &protocol.CancelCall{}
	ctx, cancel := context.WithTimeout(x.request.Context(), ledgerTimeout)
	defer cancel()
	var response *protocol.Response
	err := x.gateway.Call(ctx, site, cancellation, func(first *protocol.Response) bool {
		response = first
		return false
	})
	switch {
	case response == nil:
		return false, newProblem(http.StatusServiceUnavailable, "site", site, "did not report whether an earlier copy of this call has succeeded: %v", err)
	case response.Err != nil && response.Err.Code == protocol.Unavailable:
		return false, x.convertLedgerError(response.Err)
	}
	return response.Err == nil, nil
}

// hasEnrolledAll reports whether site has a member, removed or not, for each of enrollments.
func hasEnrolledAll(site *roster.Roster, enrollments []protocol.Enroll) bool {
	remaining := make(map[string]*protocol.Enroll, len(enrollments))
	for i := range enrollments {
		remaining[enrollments[i].Name] = &enrollments[i]
	}
	for i := 0; site != nil && i < len(site.Members); i++ {
		if member := &site.Members[i]; remaining[member.Name] != nil && remaining[member.Name].IsRepetitionOf(member) {
			delete(remaining, member.Name)
		}
	}
	return len(remaining) == 0
}

func collectIndexes(members []protocol.Member) (indexes memberset.Set) {
	for i := range members {
		indexes.Add(members[i].Index)
	}
	return indexes
}

// duplicateNameCache saves a pass over every member of the fleet while no roster changes.
type duplicateNameCache struct {
	mutex   sync.Mutex
	rosters []*roster.Roster
	names   []string
}

func (c *duplicateNameCache) listNames(rosters []*roster.Roster) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Equal(c.rosters, rosters) {
		c.rosters, c.names = rosters, roster.ListDuplicateNames(rosters)
	}
	return c.names
}
