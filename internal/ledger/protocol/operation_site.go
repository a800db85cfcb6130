package protocol

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// AuditQuery reads a page of one voter's audit log. Any replica, leader or not, passes it on to that voter.
type AuditQuery struct {
	Voter string
	Query audit.Query
	// IncludeReplacements asks for the Health.Replacements of the replica that gets the request. They need no quorum.
	IncludeReplacements bool `cbor:",omitempty"`
}

// CancelCall gives the call with Request.Nonce a rejection as its result, unless it has a result already.
// It is answered with that result. No copy of the call takes effect afterwards.
type CancelCall struct{}

func (*CancelCall) validate(string, *Limits) *Error { return nil }

func (o *SetSettings) validate(string, *Limits) *Error {
	return NewError(Invalid, "settings", o.Settings.Validate())
}

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (*SetSettings) describeOrder() CallOrder {
	return CallOrder{RequiresTicket: true, Subject: SettingsSubject}
}

func (*SetVoters) validate(string, *Limits) *Error { return nil }

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (*SetVoters) describeOrder() CallOrder { return CallOrder{Subject: VotersSubject} }

func (a *AddSite) validate(string, *Limits) *Error {
	if a.Roster == nil {
		return Errorf(Invalid, "roster", "roster is required to add a site")
	}
	return cmp.Or(NewError(Invalid, "roster", a.Roster.Validate()), NewError(Invalid, "zones", roster.CheckZoneSpellings(nil, a.Roster.Zones)), CheckRosterSize(a.Roster))
}

func (t *RevokeToken) validate(string, *Limits) *Error {
	if t.ID == "" || t.NotAfter < 0 {
		return Errorf(Invalid, "id", "token id %q must not be empty, nor its expiry %d negative", t.ID, t.NotAfter)
	}
	return CheckText("id", t.ID, roster.MaxTokenIDLength)
}

// FaultTolerantVoterCount is the smallest voter set that survives the loss of a machine.
const FaultTolerantVoterCount = 3

// AddMissingSettings returns site, or if it has no settings, a copy with those that limits configure.
func AddMissingSettings(site *roster.Roster, limits Limits) *roster.Roster {
	if !site.Settings.IsZero() {
		return site
	}
	completed, limits := *site, limits.WithDefaults()
	completed.Settings = roster.Settings{RobotClasses: limits.RobotClasses, History: limits.History}
	return &completed
}
