package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/identityapi"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const authorizationHeader = "Authorization"

// verifyToken sets x.claims if the request's token is signed and has not expired.
func (x *exchange) verifyToken() error {
	scheme, text, _ := strings.Cut(x.request.Header.Get(authorizationHeader), " ")
	text = strings.TrimSpace(text)
	if !strings.EqualFold(scheme, "Bearer") || text == "" {
		return newTokenProblem(http.StatusUnauthorized, `header must have the form "Bearer TOKEN"`)
	}
	var err error
	if x.claims, err = x.identities.VerifyToken(text); err != nil {
		return newTokenProblem(http.StatusUnauthorized, "%v", err)
	}
	return nil
}

// authorizeActions sets x.rosters, and checks that the verified token is not revoked and has one of the actions of route.
// After a start it waits for the current rosters, because the disk may lack a revocation.
func (x *exchange) authorizeActions(route *route) error {
	actions := route.actions
	health := x.healthCache.getHealth(x.gateway, x.site)
	for ; health.IsLoadingRosters && route.path != startPath; health = x.gateway.GetHealth() {
		select {
		case <-time.After(rosterPollInterval):
		case <-x.request.Context().Done():
			return newGeneralProblem(http.StatusServiceUnavailable, "gateway has just started and is loading the rosters; use another gateway")
		}
	}
	x.rosters = x.gateway.GetRosters()
	if err := x.checkTokenIsCurrent(x.rosters); err != nil {
		return err
	}
	if !slices.ContainsFunc(actions, x.claims.AllowsAction) {
		return newTokenProblem(http.StatusForbidden, "token %q has the actions %v, and this request needs one of %v", x.claims.Name, x.claims.Actions, actions)
	}
	// A removed gateway reaches no ledger, and its rosters and revocations no longer change.
	if health.Removed {
		return newGeneralProblem(http.StatusServiceUnavailable, "gateway %s; use another gateway", health.Problem)
	}
	return nil
}

// newTokenProblem never repeats the header's value.
func newTokenProblem(status int, format string, arguments ...any) error {
	return wrapProblem(status, authorizationHeader, "", fmt.Errorf(format, arguments...))
}

// checkTokenIsCurrent fails if the token has expired, has ended with its root, or if any site has revoked it.
func (x *exchange) checkTokenIsCurrent(rosters []*roster.Roster) error {
	if err := x.claims.CheckExpiry(time.Now()); err != nil {
		return newTokenProblem(http.StatusUnauthorized, "%v", err)
	}
	if isTokenRevoked(x.claims.ID, rosters) {
		return newTokenProblem(http.StatusUnauthorized, "token %q with ID %s is revoked", x.claims.Name, x.claims.ID)
	}
	if err := x.identities.CheckRoot(x.claims, rosters); err != nil {
		return newTokenProblem(http.StatusUnauthorized, "%v", err)
	}
	return nil
}

func isTokenRevoked(id string, rosters []*roster.Roster) bool {
	return slices.ContainsFunc(rosters, func(site *roster.Roster) bool { return site.IsTokenRevoked(id) })
}

// authorizeSite returns the roster of site, which the value of parameter names.
func (x *exchange) authorizeSite(site, parameter, value string, unknownStatus int) (*roster.Roster, error) {
	if !x.claims.AllowsSite(site) {
		return nil, newProblem(http.StatusForbidden, parameter, value, "is outside the sites %v of token %q", x.claims.Sites, x.claims.Name)
	}
	if roster.FindSite(site, x.rosters) == nil {
		if err := x.refreshRosters(x.rosters); err != nil {
			return nil, err
		}
	}
	siteRoster := roster.FindSite(site, x.rosters)
	if siteRoster == nil {
		return nil, newProblem(unknownStatus, parameter, value, "names no site of this fleet; GET /v1/sites lists them")
	}
	return siteRoster, nil
}

func (x *exchange) authorizeSender(sender message.Sender, parameter, value string, unknownStatus int) error {
	if _, err := x.authorizeSite(sender.Site(), parameter, value, unknownStatus); err != nil {
		return err
	}
	if !x.claims.AllowsSender(sender) {
		return newProblem(http.StatusForbidden, parameter, value, "is outside the senders %v of token %q", x.claims.Senders, x.claims.Name)
	}
	return nil
}

// authorizeTargets keeps the messages of a token that is limited to some sites within them.
func (x *exchange) authorizeTargets(selectorText string) error {
	if len(x.claims.Sites) == 0 {
		return nil
	}
	selector, err := labelselector.Parse(selectorText)
	if err != nil {
		return wrapProblem(http.StatusBadRequest, "to", selectorText, err)
	}
	for _, site := range x.rosters {
		if selector.AllowsSite(site.Site) && !x.claims.AllowsSite(site.Site) {
			return newProblem(http.StatusForbidden, "to", selectorText, "can match site %s, which is outside the sites %v of token %q; add site=%s",
				site.Site, x.claims.Sites, x.claims.Name, x.claims.Sites[0])
		}
	}
	return nil
}

func (x *exchange) authorizeFleet() error {
	if len(x.claims.Sites) > 0 {
		return newTokenProblem(http.StatusForbidden, "token %q is limited to the sites %v, and this request concerns the whole fleet", x.claims.Name, x.claims.Sites)
	}
	return x.authorizeAllSenders()
}

func (x *exchange) authorizeAllSenders() error {
	if len(x.claims.Senders) > 0 {
		return newTokenProblem(http.StatusForbidden, "token %q is limited to the senders %v, and this request concerns every sender", x.claims.Name, x.claims.Senders)
	}
	return nil
}

// listPermittedRosters returns the rosters of the sites that the token covers.
func (x *exchange) listPermittedRosters() []*roster.Roster {
	rosters := slices.DeleteFunc(slices.Clone(x.rosters), func(site *roster.Roster) bool { return !x.claims.AllowsSite(site.Site) })
	slices.SortFunc(rosters, roster.CompareSites)
	return rosters
}

// getMessageID returns the authorized ID in the path, or the first error in the
// query, so handlers call it after they have read their parameters.
func (x *exchange) getMessageID() (message.ID, error) {
	if x.query.err != nil {
		return message.ID{}, x.query.err
	}
	text := x.request.PathValue("id")
	id, err := message.ParseID(text)
	if err != nil {
		return id, wrapProblem(http.StatusNotFound, "id", text, err)
	}
	return id, x.authorizeSender(id.Sender, "id", text, http.StatusNotFound)
}

// getSiteRoster returns the roster of the authorized site in the path.
func (x *exchange) getSiteRoster() (*roster.Roster, error) {
	site := x.request.PathValue("site")
	return x.authorizeSite(site, "site", site, http.StatusNotFound)
}

// revokeToken commits the revocation in the gateway's own site, whose roster then spreads it.
// A site's administrator can revoke only that site's join tokens, and commits there.
func (x *exchange) revokeToken() error {
	revocation := &protocol.RevokeToken{ID: x.request.PathValue("token_id")}
	revocation.NotAfter = parseParameter(&x.query, "expires_at", 0, func(text string) (int64, error) {
		expiresAt, err := time.Parse(time.RFC3339, text)
		if err != nil || expiresAt.Before(time.Now()) {
			return 0, fmt.Errorf("expires_at %q must be a future time such as 2030-01-31T12:00:00Z", text)
		}
		return expiresAt.Unix(), nil
	})
	home, scopeErr := x.site, x.authorizeFleet()
	record, recordSite := identityapi.FindRecord(revocation.ID, x.rosters)
	if scopeErr != nil && record != nil && record.Class != "" && x.claims.AllowsSite(recordSite) {
		home, scopeErr = recordSite, nil
	}
	if err := cmp.Or(scopeErr, x.query.err); err != nil {
		return err
	}
	if !token.IsValidID(revocation.ID) {
		return newProblem(http.StatusBadRequest, "token_id", revocation.ID, "must have %s", token.IDFormat)
	}
	if record != nil {
		revocation.NotAfter = record.NotAfter
	}
	_, err := x.callLedger(home, &protocol.Request{Operation: revocation}, ledgerTimeout)
	if client.GetStatusCode(err) == http.StatusInsufficientStorage && record != nil && recordSite != home {
		home = recordSite // That site has reserved the room.
		_, err = x.callLedger(home, &protocol.Request{Operation: revocation}, ledgerTimeout)
	}
	if err != nil {
		return err
	}
	return x.confirmRevocation(home, revocation.ID)
}

// confirmRevocation answers with the sites whose ledger or gateways may still accept the token with id, which home has revoked.
func (x *exchange) confirmRevocation(home, id string) error {
	rosters := x.waitForRosters(func(rosters []*roster.Roster) bool { return isTokenRevoked(id, rosters) })
	confirming := make(chan []string, 1)
	go func() {
		confirming <- x.identities.ListConfirmingGateways(x.request.Context(), roster.Withdrawal{TokenID: id})
	}()
	confirmations := fanOut(rosters, func(site *roster.Roster) (bool, error) {
		return site.Site == home || x.waitForRevocation(site.Site, id), nil
	})
	confirmingGateways := <-confirming
	result := client.Revocation{ConfirmedGatewayCount: len(confirmingGateways)}
	// Gossip may have added a gateway or a site meanwhile.
	for _, site := range x.gateway.GetRosters() {
		index := slices.IndexFunc(rosters, func(asked *roster.Roster) bool { return asked.Site == site.Site })
		unconfirmed := identityapi.ListUnconfirmedGateways(site, confirmingGateways)
		if index < 0 || !confirmations[index].value || len(unconfirmed) > 0 {
			result.UnconfirmedSites = append(result.UnconfirmedSites, site.Site)
		}
		if x.claims.AllowsSite(site.Site) {
			result.UnconfirmedGateways = append(result.UnconfirmedGateways, unconfirmed...)
		}
	}
	if len(result.UnconfirmedSites) > 0 {
		return writeJSON(x, http.StatusAccepted, result)
	}
	return writeJSON(x, http.StatusOK, result)
}

// waitForRevocation reports whether the ledger of site refuses the token with id within fanOutTimeout.
func (x *exchange) waitForRevocation(site, id string) bool {
	for deadline := time.Now().Add(fanOutTimeout); time.Now().Before(deadline); time.Sleep(rosterPollInterval) {
		probe := &protocol.Request{Operation: &protocol.Resolve{To: protocol.EmptySelector}, TokenID: id}
		err := x.watchLedger(x.request.Context(), site, probe, time.Until(deadline), func(*protocol.Response) bool { return false })
		if err != nil {
			problem, isProblem := errors.AsType[*client.Problem](err)
			return isProblem && problem.Parameter == protocol.TokenParameter
		}
	}
	return false
}
