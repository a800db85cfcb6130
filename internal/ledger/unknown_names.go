package ledger

import (
	"errors"

	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// selectorNameError is a failure of selection.checkNames on rosters that may be outdated.
type selectorNameError struct {
	parameter string
	cause     error
	// scope has the selectors that limit the sites in which a zone was searched for.
	scope selection
}

// listSitesThatMayKnowName returns the other sites whose current state could make the name of nameErr valid.
// Any site can add a site, and with it zones.
func (s *siteTable) listSitesThatMayKnowName(nameErr *selectorNameError) (names []string) {
	to, require := nameErr.scope.to, nameErr.scope.require
	isUnknownSite, isUndeclaredZone := errors.Is(nameErr.cause, labelselector.ErrUnknownSite), errors.Is(nameErr.cause, labelselector.ErrUndeclaredZone)
	allowsNewSite := to.ListValues(roster.SiteKey) == nil && (require == nil || require.ListValues(roster.SiteKey) == nil)
	for _, other := range s.sites {
		isAllowed := to.AllowsSite(other.name) && (require == nil || require.AllowsSite(other.name))
		if other != s.own && (isUnknownSite || isUndeclaredZone && (isAllowed || allowsNewSite)) {
			names = append(names, other.name)
		}
	}
	return names
}

// convertNameError returns Invalid only if the answers in request show that the gossiped rosters are current.
// A silent site gives Conflict, because a client retries Unavailable and holds the sender's later messages meanwhile.
func (s *siteTable) convertNameError(request *Publish, nameErr *selectorNameError) *Error {
	parameter, answers := nameErr.parameter, request.Resolved
	err := errorf(Invalid, parameter, "%s: %v", parameter, nameErr.cause)
	if request.ResendOf != "" {
		answers = request.ResendAnswers
	}
	for _, name := range s.listSitesThatMayKnowName(nameErr) {
		other := s.findSite(name)
		switch answer := findAnswer(answers, other); {
		case answer == nil:
			return errorf(Conflict, parameter, "%s: %v, unless site %s has just added it; that site does not answer, so check the name or repeat the publish later",
				parameter, nameErr.cause, name)
		case answer.RosterVersion > other.getRoster().Version || answer.SiteCount > len(s.sites):
			err = errorf(Unavailable, parameter, "%s: %v so far, but site %s has newer rosters than this ledger", parameter, nameErr.cause, name)
		}
	}
	return err
}
