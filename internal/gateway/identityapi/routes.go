package identityapi

import (
	"context"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Exchange is one authenticated request and its response. Its errors are problems for the caller.
type Exchange interface {
	GetRequest() *http.Request
	GetClaims() *token.Claims
	// AuthorizeSite refuses a site that is unknown or outside the token, AuthorizeAllSenders a token that is limited to
	// senders, and AuthorizeFleet one that is limited to either.
	AuthorizeSite(site string) error
	AuthorizeAllSenders() error
	AuthorizeFleet() error
	ReadJSON(value any) error
	CallLedger(site string, operation protocol.Operation) (*protocol.Response, error)
	// QueryLedger is CallLedger for a read that ends with ctx, or after timeout. Calls may be concurrent.
	QueryLedger(ctx context.Context, site string, query protocol.Operation, timeout time.Duration) (*protocol.Response, error)
	// ConfirmUniqueName withdraws the new member if another site has enrolled its name at the same time.
	ConfirmUniqueName(member *protocol.Member) error
	WriteJSON(statusCode int, value any) error
}

// Route is one operation of the API. None has a query parameter.
type Route struct {
	Method, Path string
	// Actions lists the token actions of which one is needed.
	Actions []token.Action
	Handle  func(*Service, Exchange) error
}

// ListRoutes returns the operations of this package.
func ListRoutes() []Route {
	admin := []token.Action{token.Admin}
	signed := []token.Action{token.Read, token.Publish, token.Position, token.Zone, token.Immobilize, token.Artifact}
	return []Route{
		{http.MethodGet, "/v1/authority", []token.Action{token.Read}, (*Service).getAuthority},
		{http.MethodPut, "/v1/sites/{site}/issuer", admin, (*Service).setIssuer},
		{http.MethodGet, "/v1/tokens", admin, (*Service).listTokens},
		{http.MethodPost, "/v1/tokens", signed, (*Service).recordOwnToken},
		{http.MethodPost, "/v1/sites/{site}/join-tokens", admin, (*Service).createJoinToken},
		{http.MethodPost, "/v1/sites/{site}/join", []token.Action{token.Enroll}, (*Service).joinSite},
	}
}

// readSiteRequest parses the body into the struct to which body points, and returns the roster of the authorized site in the path.
func (s *Service) readSiteRequest(x Exchange, body any) (*roster.Roster, error) {
	site := x.GetRequest().PathValue("site")
	if err := x.AuthorizeSite(site); err != nil {
		return nil, err
	}
	return s.findRoster(site), x.ReadJSON(body)
}
