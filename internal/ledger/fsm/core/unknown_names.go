package core

import (
	"errors"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// selectorNameError is a failure of selection.CheckNames on rosters that may be outdated.
type selectorNameError struct {
	parameter string
	cause     error
	// scope has the selectors that limit the sites in which a zone was searched for.
	scope Selection
}

// listSitesThatMayKnowName returns the other sites whose current state could make the name of nameErr valid.
// Any site can add a site, and with it zones.
func (s *SiteTable) listSitesThatMayKnowName(nameErr *selectorNameError) (names []string) {
	to, require := nameErr.scope.To, nameErr.scope.Require
	isUnknownSite, isUndeclaredZone := errors.Is(nameErr.cause, labelselector.ErrUnknownSite), errors.Is(nameErr.cause, labelselector.ErrUndeclaredZone)
	allowsNewSite := to.ListValues(roster.SiteKey) == nil && (require == nil || require.ListValues(roster.SiteKey) == nil)
	for _, other := range s.Sites {
		isAllowed := to.AllowsSite(other.Name) && (require == nil || require.AllowsSite(other.Name))
		if other != s.Own && (isUnknownSite || isUndeclaredZone && (isAllowed || allowsNewSite)) {
			names = append(names, other.Name)
		}
	}
	return names
}

// ConvertNameError returns Invalid only if the answers in request show that the gossiped rosters are current.
// A silent site gives Conflict, because a client retries Unavailable and holds the sender's later messages meanwhile.
func (s *SiteTable) ConvertNameError(request *protocol.Publish, nameErr *selectorNameError) *protocol.Error {
	parameter, answers := nameErr.parameter, request.Resolved
	err := protocol.Errorf(protocol.Invalid, parameter, "%s: %v", parameter, nameErr.cause)
	if request.ResendOf != "" {
		answers = request.ResendAnswers
	}
	for _, name := range s.listSitesThatMayKnowName(nameErr) {
		other := s.FindSite(name)
		switch answer := findAnswer(answers, other); {
		case answer == nil:
			return protocol.Errorf(protocol.Conflict, parameter, "%s: %v, unless site %s has just added it; that site does not answer, so check the name or repeat the publish later",
				parameter, nameErr.cause, name)
		case answer.RosterVersion > other.GetRoster().Version || answer.SiteCount > len(s.Sites):
			err = protocol.Errorf(protocol.Unavailable, parameter, "%s: %v so far, but site %s has newer rosters than this ledger", parameter, nameErr.cause, name)
		}
	}
	return err
}
