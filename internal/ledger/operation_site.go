package ledger

import (
	"cmp"
	"strings"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The operations on the site and on its ledger.

func (o *SetSettings) validate(string, *Limits) *Error {
	return newError(Invalid, "settings", o.Settings.Validate())
}

func (*SetSettings) describeOrder() callOrder {
	return callOrder{requiresTicket: true, subject: settingsSubject}
}

func (s *state) applySetSettings(o *SetSettings, c *command) result {
	err := s.setSettings(o)
	return s.recordChange(c, err, audit.Event{Kind: audit.KindSettings, Detail: s.getSettings().String()})
}

func (*SetVoters) validate(string, *Limits) *Error { return nil }

func (*SetVoters) describeOrder() callOrder { return callOrder{subject: votersSubject} }

func (s submission) submitSetVoters(v *SetVoters) *Error {
	plan, err := s.planVoterChange(v.Names)
	if err != nil {
		return err
	}
	s.request.Operation = plan
	return s.proposeVoterChange(s.now, &command{Request: s.request}, s.makeResultHandler(nil))
}

func (s *state) applySetVoters(v *SetVoters, c *command) result {
	return s.recordChange(c, s.setVoters(v), audit.Event{Kind: audit.KindVoters, Detail: strings.Join(v.Names, " ")})
}

func (a *AddSite) validate(string, *Limits) *Error {
	if a.Roster == nil {
		return errorf(Invalid, "roster", "roster is required to add a site")
	}
	return cmp.Or(newError(Invalid, "roster", a.Roster.Validate()), checkRosterSize(a.Roster))
}

func (s *state) applyAddSite(a *AddSite, c *command) result {
	return s.recordChange(c, s.addSite(a.Roster), audit.Event{Kind: audit.KindAddSite, Detail: a.Roster.Site})
}

func (t *RevokeToken) validate(string, *Limits) *Error {
	if t.ID == "" || t.NotAfter < 0 {
		return errorf(Invalid, "id", "token id %q must not be empty, nor its expiry %d negative", t.ID, t.NotAfter)
	}
	return checkText("id", t.ID, roster.MaxTokenIDLength)
}

func (s *state) applyRevokeToken(t *RevokeToken, c *command) result {
	// A client repeats the call through further gateways while the first waits for a silent site.
	if s.own.getRoster().IsTokenRevoked(t.ID) {
		return result{}
	}
	return s.recordChange(c, s.revokeToken(roster.RevokedToken(*t)), audit.Event{Kind: audit.KindRevokeToken, Detail: t.ID})
}

func (s submission) submitPing() *Error {
	s.call.sendResponse(&Response{Time: s.readTime(s.now)})
	return nil
}

func (s submission) submitHealthQuery(q *HealthQuery) *Error {
	return s.answerQuery(func(now monotonic.Time, response *Response) { response.Health = s.getHealth(now, q) })
}

func (s submission) submitAuditQuery(q *AuditQuery) *Error {
	s.readAuditLog(q, s.call)
	return nil
}
