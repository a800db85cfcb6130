// Package artifactapi has the HTTP handlers for artifacts and rollouts. Package api authenticates their requests, and
// gives them an Exchange. docs/reference/artifacts-api.md describes them.
package artifactapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Exchange is one authenticated request and its response. Its errors are problems for the caller.
type Exchange interface {
	GetRequest() *http.Request
	GetClaims() *token.Claims
	// ListRosters returns the rosters of all sites.
	ListRosters() []*roster.Roster
	// AuthorizeSite refuses a site that is unknown or outside the token, and AuthorizeTargets a selector that can match outside the token.
	AuthorizeSite(site string) error
	AuthorizeTargets(selector string) error

	// These read a query parameter. GetQueryError returns the first error of any.
	ReadText(name string) string
	ReadInteger(name string, maximum int) int
	ReadWait() *time.Duration
	ReadLevel() protocol.Level
	GetQueryError() error
	// ReadJSON parses the body into the struct to which value points. It leaves that unchanged if the body is empty.
	ReadJSON(value any) error
	// ReadPayload reads a body of up to the payload limit. Unless it fails, the caller must call release.
	ReadPayload() (payload []byte, contentType string, release func(), err error)

	// CallLedger returns the answer of the ledger of site. It allows further time for a payload.
	CallLedger(site string, operation protocol.Operation) (*protocol.Response, error)
	// QueryLedger is CallLedger for a read that ends with ctx, or after timeout. Calls may be concurrent.
	QueryLedger(ctx context.Context, site string, query protocol.Operation, timeout time.Duration) (*protocol.Response, error)

	WriteJSON(statusCode int, value any) error
	// StartBody begins a successful response of size bytes.
	StartBody(header http.Header, contentType string, size int) io.Writer
}

// Route is one operation of the API.
type Route struct {
	Method, Path string
	// Actions lists the token actions of which one is needed, and Parameters the accepted query parameters.
	Actions    []token.Action
	Parameters []string
	Handle     func(Exchange) error
}

// ListRoutes returns the operations of this package.
func ListRoutes() []Route {
	const artifactPath = "/v1/sites/{site}/artifacts/{name}"
	read, change := []token.Action{token.Read, token.Artifact}, []token.Action{token.Artifact}
	routes := []Route{
		{http.MethodGet, "/v1/sites/{site}/artifacts", read, nil, listArtifacts},
		{http.MethodGet, artifactPath, read, nil, getArtifact},
		{http.MethodPut, artifactPath + "/versions/{version}", change, nil, putVersion},
		// No other request returns a payload, so the action read does not cover it.
		{http.MethodGet, artifactPath + "/versions/{version}", change, nil, getVersion},
		{http.MethodDelete, artifactPath + "/versions/{version}", change, nil, deleteVersion},
		{http.MethodPut, artifactPath + "/assignments/{id}", change, strings.Fields("version to"), putAssignment},
		{http.MethodDelete, artifactPath + "/assignments/{id}", change, nil, deleteAssignment},
		{http.MethodPost, artifactPath + "/resend", change, nil, resendArtifact},
		{http.MethodGet, artifactPath + "/peers", read, strings.Fields("state selector level wait limit after"), getStatus},

		{http.MethodPost, "/v1/sites/{site}/rollouts", change, nil, startRollout},
		{http.MethodGet, "/v1/sites/{site}/rollouts", read, nil, listRollouts},
		{http.MethodGet, "/v1/rollouts/{id}", read, strings.Fields("wait"), getRollout},
	}
	for action, name := range protocol.RolloutActionNames {
		handle := func(x Exchange) error { return changeRollout(x, protocol.RolloutAction(action)) }
		routes = append(routes, Route{http.MethodPost, "/v1/rollouts/{id}/" + name, change, nil, handle})
	}
	return routes
}

// isPermitted reports whether the token's senders, which also name artifacts, include name.
func isPermitted(x Exchange, name artifact.Name) bool {
	senders := x.GetClaims().Senders
	return len(senders) == 0 || slices.Contains(senders, message.Sender(name))
}

// parseName validates the name of an artifact, and checks it against the token's senders.
func parseName(x Exchange, parameter, text string) (artifact.Name, error) {
	name, err := artifact.ParseName(text)
	if err != nil {
		return "", convert.Problem(http.StatusBadRequest, parameter, text, err)
	}
	if claims := x.GetClaims(); !isPermitted(x, name) {
		return "", convert.Problem(http.StatusForbidden, parameter, text, fmt.Errorf("artifact %q is outside the senders %v of token %q", text, claims.Senders, claims.Name))
	}
	return name, nil
}

func parsePathName(x Exchange) (artifact.Name, error) {
	return parseName(x, "name", x.GetRequest().PathValue("site")+"/"+x.GetRequest().PathValue("name"))
}

// authorizeArtifact returns the artifact in the path, if the token covers it and its origin.
func authorizeArtifact(x Exchange) (artifact.Name, error) {
	name, err := parsePathName(x)
	if err != nil {
		return "", err
	}
	return name, x.AuthorizeSite(name.Site())
}
