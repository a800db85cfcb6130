package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxListedErrorCount bounds the errors that the problem of one batch describes.
const maxListedErrorCount = 100

func (x *exchange) enrollMembers() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	list, err := readJSON[client.EnrollmentList](x)
	if err != nil {
		return err
	}
	var zones []string
	for i := range list.Members {
		zones = append(zones, list.Members[i].Zones...)
	}
	if site, err = x.findRosterForZones(site.Site, zones); err != nil {
		return err
	}
	batch, parseErr := parseBatch(list.Members, site, x.rosters)
	if parseErr != nil {
		if _, err := parseBatch(list.Members, site, nil); err != nil {
			return parseErr // It is invalid whoever has the names.
		}
		if isCopy, err := x.isEnrollmentCopy(site.Site, batch, batch.Members); !isCopy {
			return cmp.Or(err, parseErr)
		}
	}
	enrolled, err := x.commitBatch(site, batch)
	if err != nil {
		return err
	}
	result := client.MemberList{Members: make([]client.Member, len(enrolled))}
	for i := range enrolled {
		result.Members[i] = convert.Member(&enrolled[i])
	}
	return writeJSON(x, http.StatusOK, result)
}

// parseBatch reports every invalid enrollment. The ledger checks them again, but stops at the first. It returns the batch with an error too.
func parseBatch(enrollments []client.Enrollment, site *roster.Roster, rosters []*roster.Roster) (*protocol.EnrollBatch, error) {
	if len(enrollments) == 0 {
		return &protocol.EnrollBatch{}, newProblem(http.StatusUnprocessableEntity, "members", "[]", "must list at least one member")
	}
	names := make([]string, len(enrollments))
	for i := range enrollments {
		names[i] = enrollments[i].Name
	}
	existing, isListed := roster.LocateMembers(names, rosters), map[string]bool{}
	batch := &protocol.EnrollBatch{Members: make([]protocol.Enroll, len(enrollments))}
	var failures []string
	for i, name := range names {
		member, err := convertEnrollment(&enrollments[i])
		batch.Members[i] = *buildEnrollOperation(&member)
		err = cmp.Or(err, member.Validate(), site.CheckZonesDeclared(member.InitialZones))
		switch known, isTaken := existing[name]; {
		case err != nil:
		case isListed[name]:
			err = fmt.Errorf("name %q occurs twice", name)
		case isTaken && (known.Site != site.Site || !batch.Members[i].IsRepetitionOf(known.Member)):
			err = fmt.Errorf("name %q already belongs to a member of site %s", name, known.Site)
		}
		isListed[name] = true
		if err != nil {
			failures = append(failures, fmt.Sprintf("members[%d]: %.300s", i, err))
		}
	}
	if len(failures) == 0 {
		return batch, nil
	}
	problem := newGeneralProblem(http.StatusUnprocessableEntity, "%d of %d members are invalid, so none is enrolled:\n%s",
		len(failures), len(names), strings.Join(failures[:min(len(failures), maxListedErrorCount)], "\n"))
	problem.Parameter = "members"
	return batch, problem
}

// commitBatch enrolls batch, whose names no other site has in x.rosters.
func (x *exchange) commitBatch(site *roster.Roster, batch *protocol.EnrollBatch) ([]protocol.Member, error) {
	response, err := x.callLedger(site.Site, &protocol.Request{Operation: batch}, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	enrolled := response.Members.Members
	if len(enrolled) < len(batch.Members) {
		return nil, newGeneralProblem(http.StatusConflict, "an earlier copy of this request withdrew a name that another site enrolled at the same time")
	}
	firstIndex := memberset.MaxIndex
	for i := range enrolled {
		firstIndex = min(firstIndex, enrolled[i].Index)
	}
	err = x.confirmUniqueNames(site.Site, enrolled, func(otherSite string) protocol.MembersQuery {
		switch checked := roster.FindSite(otherSite, x.rosters); {
		case otherSite == site.Site:
			return protocol.MembersQuery{Start: firstIndex, PresenceOnly: true}
		case checked == nil:
			return protocol.MembersQuery{}
		default:
			return protocol.MembersQuery{Start: memberset.Index(min(len(checked.Members), int(memberset.MaxIndex)))}
		}
	})
	x.waitForRosters(func(rosters []*roster.Roster) bool {
		return err != nil || roster.FindSite(site.Site, rosters).Version >= response.Members.RosterVersion
	})
	return enrolled, err
}
