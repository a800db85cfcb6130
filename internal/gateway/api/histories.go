package api

import (
	"cmp"
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// startPath is the route that does not wait for the rosters of a leader, since no leader precedes it.
const startPath = "/v1/sites/{site}/start"

func (x *exchange) startSite() error { return x.beginHistory(charter.Request{Kind: charter.Start}) }

func (x *exchange) recoverSite() error {
	site := x.request.PathValue("site")
	if confirmation := x.query.values.Get("confirm"); confirmation != site {
		return newProblem(http.StatusBadRequest, "confirm", confirmation, "must be the site's name %q, because a recovery can lose accepted messages", site)
	}
	request := charter.Request{Kind: charter.Recover, Source: x.query.values.Get("source")}
	x.parseImport(&request)
	return x.beginHistory(request)
}

// beginHistory completes request from the parameters min_history, max_history and dry_run, and from the body.
func (x *exchange) beginHistory(request charter.Request) error {
	// A recovery can lose the messages of every sender.
	site, err := x.getSiteRoster()
	if err := cmp.Or(err, x.authorizeAllSenders()); err != nil {
		return err
	}
	request.MinNumber, request.MaxNumber = x.parseHistoryNumber("min_history"), x.parseHistoryNumber("max_history")
	command := &protocol.BeginHistory{Request: request, IsDryRun: x.query.getFlag("dry_run")}
	if x.query.err != nil {
		return x.query.err
	}
	if err := x.readFleetRecords(command); err != nil {
		return err
	}
	response, err := x.callLedger(site.Site, &protocol.Request{Operation: command}, router.BeginHistoryTimeout)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, convert.Charter(response.Charter))
}

func (x *exchange) parseHistoryNumber(name string) history.Number {
	return history.Number(x.query.getInteger(name, int(history.MaxNumber)))
}

// readFleetRecords adds to command the client.FleetRecords in the body, which may be empty.
func (x *exchange) readFleetRecords(command *protocol.BeginHistory) error {
	body, release, err := x.readBody(controlPool, maxJSONBodyBytes)
	if err != nil {
		return err
	}
	defer release()
	if len(body) == 0 {
		return nil
	}
	records, err := decodeJSON[client.FleetRecords](body)
	if err != nil {
		return err
	}
	for _, binding := range records.Bindings {
		machineID, err := identity.ParseMachineID(binding.MachineID)
		if err != nil || len(binding.PublicKey) != len(identity.PublicKey{}) {
			return newProblem(http.StatusUnprocessableEntity, "bindings", binding.MachineID, "each needs a public_key of 32 bytes and a machine_id of 16 hexadecimal digits")
		}
		command.Request.Bindings = append(command.Request.Bindings, roster.Binding{PublicKey: identity.PublicKey(binding.PublicKey), MachineID: machineID})
	}
	command.Rosters, err = x.parseRosters(records.Rosters)
	return err
}

// parseRosters accepts an empty file. Rosters can add sites, so they need a token for the whole fleet.
func (x *exchange) parseRosters(encoded []byte) ([]*roster.Roster, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if err := x.authorizeFleet(); err != nil {
		return nil, err
	}
	rosters, err := config.DecodeRosters(encoded)
	for i := 0; err == nil && i < len(rosters); i++ {
		err = rosters[i].Validate()
	}
	if err != nil {
		return nil, newGeneralProblem(http.StatusBadRequest, "rosters must be a rosters file: %v", err)
	}
	// A roster of another fleet would replace this one's members.
	for _, offered := range rosters {
		if known := roster.FindSite(offered.Site, x.rosters); known != nil && !offered.HasMember(0, &known.Members[0]) {
			return nil, newGeneralProblem(http.StatusConflict, "the roster of site %s in the body belongs to another fleet", offered.Site)
		}
	}
	return rosters, nil
}

// surveySite asks the voters of a site about themselves. It returns nil if this gateway cannot.
func (x *exchange) surveySite(site string) *protocol.Health {
	response, err := x.callLedger(site, &protocol.Request{Operation: &protocol.HealthQuery{IsSurvey: true}}, fanOutTimeout)
	if err != nil {
		return nil
	}
	return response.Health
}

// fetchAdvice says why the ledger of site has no leader and what to do next, or returns "".
func (x *exchange) fetchAdvice(site string) string {
	if health := x.surveySite(site); health != nil {
		return health.Diagnosis.Advice
	}
	return ""
}
