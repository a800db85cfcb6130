package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/memberapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// everyMember is the selector that matches the whole fleet.
const everyMember = roster.SiteKey

// listMembers asks each site that the selector allows. A site that does not
// answer is listed from its gossiped roster, unless the selector needs its positions.
func (x *exchange) listMembers() error {
	selectorText := cmp.Or(x.query.values.Get("selector"), everyMember)
	includeRemoved := x.query.getFlag("include_removed")
	if x.query.err != nil {
		return x.query.err
	}
	selector, err := x.memberLists.ParseSelector(selectorText)
	if err != nil {
		return wrapProblem(http.StatusBadRequest, "selector", selectorText, err)
	}
	if selector.CheckNames(x.rosters, x.rosters) != nil {
		if err := x.refreshRosters(x.listPermittedRosters()); err != nil {
			return err
		}
	}
	if err := selector.CheckNames(x.rosters, x.rosters); err != nil {
		return wrapProblem(http.StatusUnprocessableEntity, "selector", selectorText, err)
	}
	sites := slices.DeleteFunc(x.listPermittedRosters(), func(site *roster.Roster) bool { return !selector.AllowsSite(site.Site) })
	memberCount := memberapi.BoundListLength(sites, selector)
	reservation, err := x.memberLists.ReserveList(x.request.Context(), memberCount)
	if err != nil {
		return newGeneralProblem(http.StatusTooManyRequests, "other member lists leave no memory for %d members on this gateway; retry, or select one site", memberCount)
	}
	defer reservation.ShrinkTo(0)
	body, err := x.encodeMemberList(sites, selector, protocol.MembersQuery{Selector: selectorText, IncludeRemoved: includeRemoved})
	if err == nil {
		reservation.ShrinkTo(cap(body))
		x.writeBody(http.StatusOK, jsonContentType, body)
	}
	return err
}

func (x *exchange) encodeMemberList(sites []*roster.Roster, selector *labelselector.Selector, query protocol.MembersQuery) ([]byte, error) {
	timeout := fanOutTimeout
	if selector.UsesZone() {
		timeout = ledgerTimeout
	}
	list := client.MemberList{Members: []client.Member{}}
	for i, result := range fanOut(sites, func(site *roster.Roster) ([]protocol.Member, error) {
		return x.fetchMembers(site.Site, query, timeout)
	}) {
		if isUnavailable(result.err) && !selector.UsesZone() {
			list.UnreachableSites = append(list.UnreachableSites, sites[i].Site)
			result.value = listGossipedMembers(sites[i], selector)
		} else if result.err != nil {
			return nil, result.err
		}
		for j := range result.value {
			list.Members = append(list.Members, convert.Member(&result.value[j]))
		}
	}
	body, err := json.Marshal(list)
	return append(body, '\n'), err
}

// fetchMembers reads every page of query. timeout applies to each.
func (x *exchange) fetchMembers(site string, query protocol.MembersQuery, timeout time.Duration) ([]protocol.Member, error) {
	var members []protocol.Member
	for {
		response, err := x.callLedger(site, &protocol.Request{Operation: new(query)}, timeout)
		if err != nil {
			return nil, err
		}
		members = append(members, response.Members.Members...)
		query.Start = response.Members.Next
		if query.Start == 0 {
			return members, nil
		}
	}
}

func listGossipedMembers(site *roster.Roster, selector *labelselector.Selector) []protocol.Member {
	var members []protocol.Member
	labelIndex := roster.NewLabelIndex(site)
	for index := range selector.SelectIgnoringZone(labelIndex, labelIndex.Live()).All() {
		member := site.GetMember(index)
		members = append(members, protocol.Member{
			Index: index, Site: site.Site, Name: member.Name, Class: member.Class, Role: member.Role, Labels: member.Labels, Address: member.Address,
			IsVoter: slices.Contains(site.Voters, roster.Voter{Site: site.Site, Index: index}),
		})
	}
	return members
}

func (x *exchange) getMember() error {
	member, err := x.fetchNamedMember()
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, convert.Member(member))
}

// fetchNamedMember reads the member that the path names, even if it is removed.
func (x *exchange) fetchNamedMember() (*protocol.Member, error) {
	site, index, err := x.resolveMember()
	if err != nil {
		return nil, err
	}
	return x.fetchMember(site, index)
}

// fetchMember returns the member that the path names, also if it is removed.
func (x *exchange) fetchMember(site string, index memberset.Index) (*protocol.Member, error) {
	members, err := x.fetchMembers(site, protocol.MembersQuery{Indexes: memberset.Of(index), IncludeRemoved: true}, ledgerTimeout)
	if err != nil {
		return nil, err
	} else if len(members) == 0 {
		return nil, newUnknownMemberProblem(x.request.PathValue("name"))
	}
	return &members[0], nil
}

// getMemberName returns the name in the path, which may have the form SITE/NAME.
func (x *exchange) getMemberName() string {
	text := x.request.PathValue("name")
	return text[strings.IndexByte(text, '/')+1:]
}

func newUnknownMemberProblem(name string) error {
	return newProblem(http.StatusNotFound, "name", name, "is not a member of this fleet; GET /v1/members lists them")
}
