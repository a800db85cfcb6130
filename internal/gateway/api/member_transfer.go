package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// transferMember removes a leaf from its site as off site, and then enrolls it in another with the same key.
// The two ledgers share no transaction, so all checks come first, and a repetition completes an interrupted transfer.
func (x *exchange) transferMember() error {
	transfer, err := readJSON[client.Transfer](x)
	if err != nil {
		return err
	}
	destination, err := x.authorizeSite(transfer.Site, "site", transfer.Site, http.StatusUnprocessableEntity)
	if err != nil {
		return err
	}
	member, err := x.fetchNamedMember()
	if err != nil {
		return err
	}
	enrollment := newTransferredEnrollment(member, transfer.Zones)
	// Only the ledger can tell the removal by a copy of this call from that of another, whose key must stay out.
	requiresMember := transfer.UnlessRemoved || !strings.Contains(x.request.PathValue("name"), "/")
	removal := &protocol.Request{Operation: &protocol.Remove{Name: member.Name, IsOffSite: true, RequiresMember: requiresMember}}
	if destination, err = x.findRosterForZones(destination.Site, transfer.Zones); err != nil {
		return err
	}
	if err := cmp.Or(x.checkDestination(member, &enrollment, destination), checkDeparture(member, transfer)); err != nil {
		return err
	}
	if err := x.requireTickets(member.Site, destination.Site); err != nil {
		return err
	}
	// The removal of a member that is off site changes nothing, but its site refuses it if the call is older than the member's last change.
	if _, err := x.callLedger(member.Site, removal, ledgerTimeout); err != nil {
		return err
	}
	enrolled, err := x.enrollRemovedMember(member, destination, transfer.Zones)
	if err != nil {
		problem := x.convertError(err)
		problem.Detail = fmt.Sprintf("%s/%s is removed, so repeat its transfer: %s", member.Site, member.Name, problem.Detail)
		if (requiresMember || !member.OffSite) && problem.Status != http.StatusServiceUnavailable {
			// This copy of the call, or an earlier one, has removed the member. Any other status says that nothing has changed.
			return newGeneralProblem(http.StatusConflict, "%s", problem.Detail)
		}
		return problem
	}
	return writeJSON(x, http.StatusOK, convert.Member(&enrolled[0]))
}

func newTransferredEnrollment(member *protocol.Member, zones []string) protocol.Enroll {
	return protocol.Enroll{Name: member.Name, Class: member.Class, PublicKey: member.PublicKey, Labels: member.Labels, Zones: zones, MachineID: member.MachineID}
}

// enrollRemovedMember reads member again, because its labels, its binding and its approval can change until its removal.
func (x *exchange) enrollRemovedMember(member *protocol.Member, destination *roster.Roster, zones []string) ([]protocol.Member, error) {
	removed, err := x.fetchMember(member.Site, member.Index)
	if err != nil {
		return nil, err
	}
	getRecord := func(rosters []*roster.Roster) *roster.Member {
		return roster.FindSite(member.Site, rosters).GetMember(member.Index)
	}
	rosters := x.waitForRosters(func(rosters []*roster.Roster) bool { return getRecord(rosters).Removed })
	// An outdated roster can only lack the approval, so the destination never grants a lease without one.
	enrollment := newTransferredEnrollment(removed, zones)
	enrollment.AwaitsApproval = getRecord(rosters).AwaitsApproval
	return x.commitBatch(destination, &protocol.EnrollBatch{Members: []protocol.Enroll{enrollment}, RemovedFrom: member.Site})
}

// checkDeparture protects against a mistyped name: a transfer ends the member's part in its site's clearances.
// It also keeps an operator's parking, and that of an unapproved robot, which the destination would lack.
func checkDeparture(member *protocol.Member, transfer *client.Transfer) error {
	if member.AwaitsApproval {
		return newProblem(http.StatusConflict, "name", member.Name, "is not approved, and would lose its parking in site %s; remove it, and let it join that site", transfer.Site)
	}
	if parked := member.Parked; parked != nil && parked.Caller != "" && !member.Removed {
		return newProblem(http.StatusConflict, "name", member.Name, "is parked by %s, and would get a lease in site %s; unpark it first", parked.Caller, transfer.Site)
	}
	if member.Removed || member.Incarnation == 0 || member.Connection == protocol.Unreachable || transfer.OffSite {
		return nil
	}
	return newProblem(http.StatusConflict, "name", member.Name,
		"may still be connected to site %s, where it would no longer block any zone; stop its node and wait 5 s, or confirm with off_site that it has left", member.Site)
}

// checkDestination finds, before the removal, each reason for which destination must not or would not enroll member.
func (x *exchange) checkDestination(member *protocol.Member, enrollment *protocol.Enroll, destination *roster.Roster) error {
	origin := roster.FindSite(member.Site, x.rosters)
	siteRoster, index := roster.FindMember(member.Name, x.rosters)
	switch zoneErr := destination.CheckZonesDeclared(enrollment.Zones); {
	case member.Role != identity.Leaf:
		return newProblem(http.StatusUnprocessableEntity, "name", member.Name, "is a %s, whose address belongs to its site; remove it and enroll it with the new address", member.Role)
	case origin == nil || origin == destination:
		return newProblem(http.StatusUnprocessableEntity, "site", destination.Site, "must differ from the site that %s leaves", member.Name)
	case zoneErr != nil:
		return wrapProblem(http.StatusUnprocessableEntity, "zones", strings.Join(enrollment.Zones, ","), zoneErr)
	case slices.Contains(origin.Settings.RobotClasses, member.Class) && !slices.Contains(destination.Settings.RobotClasses, member.Class):
		return newProblem(http.StatusUnprocessableEntity, "site", destination.Site, "lacks class %s in robot_classes, so its clearances would not wait for %s", member.Class, member.Name)
	case !origin.Settings.Classes[member.Class].Implies(destination.Settings.Classes[member.Class]):
		return newProblem(http.StatusUnprocessableEntity, "site", destination.Site, "declares more for class %s than site %s does, in zone_state, zones_only, reports_position or the stop guarantee; "+
			"if %s meets that, remove it and enroll it there", member.Class, origin.Site, member.Name)
	case siteRoster != nil && siteRoster != destination && (siteRoster != origin || index != member.Index):
		return newProblem(http.StatusConflict, "name", member.Name, "already belongs to a member of site %s", siteRoster.Site)
	}
	namesakes, err := x.fetchMembers(destination.Site, protocol.MembersQuery{Selector: "name=" + member.Name, IncludeRemoved: true}, ledgerTimeout)
	for _, other := range namesakes {
		isBlocking := !other.OffSite && slices.Contains(destination.Settings.RobotClasses, other.Class)
		isRepetition := enrollment.IsRepetitionOf(&roster.Member{Class: other.Class, Role: other.Role, PublicKey: other.PublicKey, MachineID: other.MachineID})
		if other.Removed && isBlocking || !other.Removed && !isRepetition {
			return newProblem(http.StatusConflict, "name", member.Name, "belongs to another member of site %s; remove that one with off_site first", destination.Site)
		}
	}
	return err
}
