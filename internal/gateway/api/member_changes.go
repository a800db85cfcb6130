package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

func (x *exchange) patchMember() error {
	patch, err := readJSON[client.MemberPatch](x)
	if err != nil {
		return err
	}
	change := &protocol.SetLabels{Name: x.getMemberName(), Set: map[string]string{}}
	for _, key := range slices.Sorted(maps.Keys(patch.Labels)) {
		if value := patch.Labels[key]; value == nil {
			change.Delete = append(change.Delete, key)
		} else {
			change.Set[key] = *value
		}
	}
	return x.changeMember(&protocol.Request{Operation: change})
}

func (x *exchange) removeMember() error {
	removal := &protocol.Remove{Name: x.getMemberName(), IsOffSite: x.query.getFlag("off_site")}
	if x.query.err != nil {
		return x.query.err
	}
	home, _, err := x.resolveMember()
	if client.GetStatusCode(err) == http.StatusNotFound {
		return cmp.Or(x.refuseEarlierEnrollments(removal.Name, ""), err)
	} else if err != nil {
		return err
	}
	// A removal that lacks its ticket must not exclude the voter either.
	request := &protocol.Request{Operation: removal}
	if err := x.attachTicket(home, request); err != nil {
		return err
	}
	sites, err := x.checkBorrowingSites(removal.Name)
	if err == nil {
		err = x.excludeVoter(removal, sites)
	}
	if err != nil {
		return err
	}
	if removal.Name == x.name {
		_ = x.refuseEarlierEnrollments(removal.Name, home) // The removal ends this gateway's links.
		return x.removeOwnGateway(request)
	}
	response, err := x.callLedger(home, request, ledgerTimeout)
	if err != nil {
		return err
	}
	_ = x.refuseEarlierEnrollments(removal.Name, home) // A removal needs only its own ledger.
	x.answerTicket.recordTicket(home, response.Ticket, true)
	return writeJSON(x, http.StatusOK, convert.Member(response.Member))
}

// refuseEarlierEnrollments keeps a delayed enrollment of name from taking effect after its removal, in each site but home that the path covers.
func (x *exchange) refuseEarlierEnrollments(name, home string) error {
	sites := slices.DeleteFunc(slices.Clone(x.listSitesOfMemberName()), func(site *roster.Roster) bool { return site.Site == home })
	results := fanOut(sites, func(site *roster.Roster) (struct{}, error) {
		// The call removes nobody, so it needs no ticket, which callLedger would require of a request that states one.
		request := &protocol.Request{Operation: &protocol.Remove{Name: name, IsNameUnknown: true}}
		return struct{}{}, x.watchLedger(x.request.Context(), site.Site, request, fanOutTimeout, func(*protocol.Response) bool { return false })
	})
	for _, result := range results {
		if client.GetStatusCode(result.err) != http.StatusNotFound {
			return result.err
		}
	}
	return nil
}

// removeOwnGateway also takes the rejection of this gateway's links as success, because the leader closes them before it sends its response.
func (x *exchange) removeOwnGateway(request *protocol.Request) error {
	member, err := x.fetchNamedMember()
	if err != nil {
		return err
	}
	isRemoved := func() bool { return member.Site == x.site && x.gateway.GetHealth().Removed }
	ctx, cancel := context.WithCancel(x.request.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil && !isRemoved() {
			time.Sleep(rosterPollInterval)
		}
		cancel()
	}()
	original := x.request
	x.request = original.WithContext(ctx)
	response, err := x.callLedger(member.Site, request, ledgerTimeout)
	x.request = original
	switch {
	case err == nil:
		member = response.Member
	case isUnavailable(err) && isRemoved():
		member.Removed = true
	default:
		return err
	}
	return writeJSON(x, http.StatusOK, convert.Member(member))
}

// checkBorrowingSites refuses the removal of a gateway on which another site's quorum or messages depend, which only that site's leader knows.
// A site that does not answer prevents nothing, because a stolen gateway must be removable during an outage.
// It returns the borrowing sites that have answered.
func (x *exchange) checkBorrowingSites(name string) (sites []string, err error) {
	siteRoster, index, err := x.resolveMember()
	if err != nil {
		return nil, err
	}
	for _, site := range x.gateway.GetRosters() {
		if site.Site == siteRoster || !slices.Contains(site.Voters, roster.Voter{Site: siteRoster, Index: index}) {
			continue
		}
		if !x.claims.AllowsSite(site.Site) {
			return nil, newTokenProblem(http.StatusForbidden, "token %q is limited to the sites %v, and %s also votes in site %s", x.claims.Name, x.claims.Sites, name, site.Site)
		}
		response, err := x.callLedger(site.Site, &protocol.Request{Operation: &protocol.HealthQuery{}}, ledgerTimeout)
		if isUnavailable(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		voters := response.Health.Voters
		if refusal := cmp.Or(protocol.CheckVoterRemoval(site.Site, voters, name), protocol.CheckBorrowedQuorum(site.Site, voters, name)); refusal != nil {
			return nil, x.convertLedgerError(refusal)
		}
		sites = append(sites, site.Site)
	}
	return sites, nil
}

// excludeVoter has the gateway's own ledger, and then those of borrowingSites, drop its vote while it still has links.
func (x *exchange) excludeVoter(removal *protocol.Remove, borrowingSites []string) error {
	home, index, err := x.resolveMember()
	if err != nil {
		return err
	}
	own, exclusion := roster.FindSite(home, x.gateway.GetRosters()), &protocol.ExcludeVoter{Name: removal.Name, AttemptID: rand.Uint64()}
	isPredecessor := func(member roster.Member) bool { return member.Removed && member.Name == removal.Name }
	if callID := x.request.Header.Get(client.CallIDHeader); callID != "" && own != nil && slices.ContainsFunc(own.Members, isPredecessor) {
		exclusion.RemovalNonce = protocol.ComputeNonce(callID, &protocol.Request{Caller: x.claims.Name, Operation: removal})
	}
	excludeIn := func(site string) (*protocol.Response, error) {
		return x.callLedger(site, &protocol.Request{Ticket: x.tickets.bySite[site], Operation: exclusion}, ledgerTimeout)
	}
	if exclusion.RemovalNonce != 0 || own != nil && slices.Contains(own.Voters, roster.Voter{Site: home, Index: index}) {
		if _, err := excludeIn(home); isUnavailable(err) || client.GetStatusCode(err) == http.StatusConflict {
			return err
		} else if client.GetStatusCode(err) == http.StatusPreconditionFailed {
			return nil // The Remove gets the call's answer.
		}
	}
	for _, result := range fanOut(borrowingSites, excludeIn) {
		if client.GetStatusCode(result.err) == http.StatusConflict {
			x.abortExclusion(exclusion, append(borrowingSites, home))
			return result.err
		}
	}
	return nil
}

// abortExclusion has the ledgers of sites add the voter again. One that misses the request does so at the end of the exclusion's lifetime.
func (x *exchange) abortExclusion(exclusion *protocol.ExcludeVoter, sites []string) {
	aborted := &protocol.ExcludeVoter{Name: exclusion.Name, AttemptID: exclusion.AttemptID, IsAborted: true}
	fanOut(sites, func(site string) (*protocol.Response, error) {
		return x.callLedger(site, &protocol.Request{Operation: aborted}, fanOutTimeout)
	})
}

func (x *exchange) immobilizeMember() error {
	statement, err := readJSON[client.Immobilization](x)
	if err != nil {
		return err
	}
	return x.changeMember(&protocol.Request{Operation: &protocol.Immobilize{
		Name: x.getMemberName(), Reason: statement.Reason, Duration: time.Duration(statement.Duration),
	}})
}

func (x *exchange) parkMember() error {
	statement, err := readJSON[client.ParkingRequest](x)
	if err != nil {
		return err
	}
	return x.changeMember(&protocol.Request{Operation: &protocol.Park{Name: x.getMemberName(), Reason: statement.Reason}})
}

func (x *exchange) unparkMember() error {
	return x.changeMember(&protocol.Request{Operation: &protocol.Unpark{Name: x.getMemberName()}})
}

// changeMember sends request to the site of the member that the path names.
func (x *exchange) changeMember(request *protocol.Request) error {
	site, _, err := x.resolveMember()
	if err != nil {
		return err
	}
	response, err := x.callLedger(site, request, ledgerTimeout)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, convert.Member(response.Member))
}

func (x *exchange) enrollMember() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	enrollment, err := readJSON[client.Enrollment](x)
	if err != nil {
		return err
	}
	member, err := x.parseEnrollment(site.Site, enrollment)
	if client.GetStatusCode(err) == http.StatusConflict {
		operation := buildEnrollOperation(&member)
		if isCopy, queryErr := x.isEnrollmentCopy(site.Site, operation, []protocol.Enroll{*operation}); !isCopy {
			return cmp.Or(queryErr, err)
		}
	} else if err != nil {
		return err
	}
	response, err := x.callLedger(site.Site, &protocol.Request{Operation: buildEnrollOperation(&member)}, ledgerTimeout)
	if err != nil {
		return err
	}
	queryName := func(string) protocol.MembersQuery { return protocol.MembersQuery{Selector: "name=" + member.Name} }
	if err := x.confirmUniqueNames(site.Site, []protocol.Member{*response.Member}, queryName); err != nil {
		return err
	}
	x.waitForRosters(func(rosters []*roster.Roster) bool {
		return roster.FindSite(site.Site, rosters).GetMember(response.Member.Index) != nil
	})
	return writeJSON(x, http.StatusOK, convert.Member(response.Member))
}

func buildEnrollOperation(member *roster.Member) *protocol.Enroll {
	return &protocol.Enroll{
		Name: member.Name, Class: member.Class, Role: member.Role, PublicKey: member.PublicKey, Labels: member.Labels,
		Zones: member.InitialZones, Address: member.Address, BytesPerSecond: member.BytesPerSecond, MachineID: member.MachineID,
	}
}

func convertEnrollment(enrollment *client.Enrollment) (member roster.Member, err error) {
	member = roster.Member{
		Name: enrollment.Name, Class: enrollment.Class, Labels: enrollment.Labels,
		InitialZones: enrollment.Zones, BytesPerSecond: enrollment.BytesPerSecond,
	}
	roles := []identity.Role{identity.Leaf, identity.Relay, identity.Gateway}
	roleIndex := slices.IndexFunc(roles, func(role identity.Role) bool { return role.String() == cmp.Or(enrollment.Role, "leaf") })
	if roleIndex < 0 {
		return member, newProblem(http.StatusUnprocessableEntity, "role", enrollment.Role, "must be leaf, relay or gateway")
	}
	member.Role = roles[roleIndex]
	if len(enrollment.PublicKey) != len(member.PublicKey) {
		return member, newProblem(http.StatusUnprocessableEntity, "public_key", base64.StdEncoding.EncodeToString(enrollment.PublicKey),
			"must be the base64 form of %d bytes", len(member.PublicKey))
	}
	member.PublicKey = identity.PublicKey(enrollment.PublicKey)
	if member.MachineID, err = parseSerialNumber(member.PublicKey, enrollment.Machine); err != nil {
		return member, err
	}
	if enrollment.Address != "" {
		member.Address, err = config.ParseAddress("address", enrollment.Address)
		if err != nil {
			return member, wrapProblem(http.StatusUnprocessableEntity, "address", enrollment.Address, err)
		}
	}
	return member, nil
}

// parseEnrollment also checks that no other site has the name, since links and paths identify a member by name alone.
func (x *exchange) parseEnrollment(site string, enrollment *client.Enrollment) (member roster.Member, err error) {
	member, err = convertEnrollment(enrollment)
	if err != nil {
		return member, err
	}
	// Gossip may not yet have brought a removal in the other site.
	var other *roster.Roster
	isFree := func(rosters []*roster.Roster) bool {
		other, _ = roster.FindMember(member.Name, rosters)
		return other == nil || other.Site == site
	}
	if !isFree(x.waitForRosters(isFree)) {
		return member, newProblem(http.StatusConflict, "name", member.Name, "is already a member of site %s", other.Site)
	}
	return member, nil
}
