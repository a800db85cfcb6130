package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/dashboard"
	"github.com/kernwick/kernwick/internal/gateway/token"
)

// route is one operation of the API.
type route struct {
	method, path string
	// actions lists the token actions of which one is needed. Without any, the route is public.
	actions []token.Action
	// parameters lists the accepted query parameters.
	parameters []string
	// handle writes the response, or returns an error, usually a *client.Problem.
	handle func(*exchange) error
}

func (r *route) isPublish() bool { return r.method == http.MethodPost && r.path == "/v1/messages" }

func listRoutes() []route {
	read := []token.Action{token.Read}
	readMessages := []token.Action{token.Read, token.Publish}
	publish := []token.Action{token.Publish}
	readZones := []token.Action{token.Read, token.Zone}
	zone := []token.Action{token.Zone}
	position := []token.Action{token.Position}
	immobilize := []token.Action{token.Immobilize}
	admin := []token.Action{token.Admin}
	return append([]route{
		{http.MethodPost, "/v1/messages", publish, strings.Fields(
			"sender to require allow_empty_require threshold priority retention min_format subject if_latest after resend_of resend_to keep_required attribute wait level cancel payload_size payload_sha256"), (*exchange).publishMessage},
		{http.MethodGet, "/v1/messages", readMessages, strings.Fields("site sender peer outcome limit after"), (*exchange).listMessages},
		{http.MethodGet, "/v1/events", readMessages, strings.Fields("sender first_sequence level site kind after follow heartbeat"), (*exchange).streamEvents},
		{http.MethodGet, "/v1/messages/{id}", readMessages, strings.Fields("wait level resend_key"), (*exchange).getStatus},
		{http.MethodGet, "/v1/messages/{id}/status/events", readMessages, strings.Fields("level outcome_only heartbeat"), (*exchange).streamStatus},
		{http.MethodGet, "/v1/messages/{id}/peers", readMessages, strings.Fields("state required_only has_result limit after"), (*exchange).listPeers},
		{http.MethodGet, "/v1/messages/{id}/events", readMessages, strings.Fields("format level heartbeat"), (*exchange).streamPeers},
		{http.MethodGet, "/v1/messages/{id}/clearance", readMessages, strings.Fields("zone wait level"), (*exchange).getClearance},
		{http.MethodGet, "/v1/messages/{id}/clearance/events", readMessages, strings.Fields("zone level"), (*exchange).streamClearance},
		{http.MethodPost, "/v1/messages/{id}/expire", publish, nil, (*exchange).expireMessage},

		{http.MethodGet, "/v1/sites/{site}/zones", readZones, strings.Fields("level"), (*exchange).listZones},
		{http.MethodGet, "/v1/sites/{site}/zones/events", readZones, strings.Fields("level"), (*exchange).streamZones},
		{http.MethodPut, "/v1/sites/{site}/zones/{zone}/closures/{holder}", zone, strings.Fields("wait level reason cancel"), (*exchange).closeZone},
		{http.MethodDelete, "/v1/sites/{site}/zones/{zone}/closures/{holder}", zone, strings.Fields("closure_id cancel"), (*exchange).releaseZone},
		{http.MethodGet, "/v1/sites/{site}/zones/{zone}/clearance", readZones, strings.Fields("wait level"), (*exchange).getZoneClearance},
		{http.MethodGet, "/v1/sites/{site}/zones/{zone}/clearance/events", readZones, strings.Fields("level"), (*exchange).streamZoneClearance},

		{http.MethodGet, "/v1/members", read, strings.Fields("selector include_removed"), (*exchange).listMembers},
		{http.MethodGet, "/v1/members/{name}", read, nil, (*exchange).getMember},
		{http.MethodGet, "/v1/members/{name}/report", read, nil, (*exchange).getMemberReport},
		{http.MethodGet, "/v1/members/{name}/pending", read, strings.Fields("sender after limit"), (*exchange).listPending},
		{http.MethodPatch, "/v1/members/{name}", admin, nil, (*exchange).patchMember},
		{http.MethodDelete, "/v1/members/{name}", admin, strings.Fields("off_site"), (*exchange).removeMember},
		{http.MethodPost, "/v1/members/{name}/transfer", admin, nil, (*exchange).transferMember},
		{http.MethodPut, "/v1/members/{name}/immobilization", immobilize, nil, (*exchange).immobilizeMember},
		{http.MethodPut, "/v1/members/{name}/parking", immobilize, nil, (*exchange).parkMember},
		{http.MethodDelete, "/v1/members/{name}/parking", immobilize, nil, (*exchange).unparkMember},
		{http.MethodPost, "/v1/members/{name}/approval", admin, nil, (*exchange).approveMember},
		{http.MethodPut, "/v1/members/{name}/original", admin, nil, (*exchange).confirmOriginal},
		{http.MethodPut, "/v1/members/{name}/machine", admin, nil, (*exchange).bindMember},
		{http.MethodDelete, "/v1/members/{name}/machine", admin, nil, (*exchange).unbindMember},
		{http.MethodPost, "/v1/sites/{site}/bindings", admin, nil, (*exchange).bindSite},

		{http.MethodGet, "/v1/sites", read, nil, (*exchange).listSites},
		{http.MethodPost, "/v1/sites", admin, nil, (*exchange).addSite},
		{http.MethodGet, "/v1/sites/{site}", read, nil, (*exchange).getSite},
		{http.MethodGet, "/v1/sites/{site}/ticket", slices.Concat(read, publish, zone, position, immobilize, []token.Action{token.Artifact}), nil, (*exchange).getTicket},
		{http.MethodPut, "/v1/sites/{site}/positions", position, strings.Fields("source as_of ttl lookahead"), (*exchange).setPositions},
		{http.MethodPost, "/v1/sites/{site}/members", admin, nil, (*exchange).enrollMember},
		{http.MethodPost, "/v1/sites/{site}/members/batch", admin, nil, (*exchange).enrollMembers},
		{http.MethodPost, "/v1/sites/{site}/zones", admin, nil, (*exchange).declareZones},
		{http.MethodGet, "/v1/sites/{site}/settings", read, nil, (*exchange).getSettings},
		{http.MethodPut, "/v1/sites/{site}/settings", admin, nil, (*exchange).setSettings},
		{http.MethodPut, "/v1/sites/{site}/voters", admin, nil, (*exchange).setVoters},
		{http.MethodPost, startPath, admin, strings.Fields("dry_run"), (*exchange).startSite},
		{http.MethodPost, "/v1/sites/{site}/recover", admin, strings.Fields("confirm source min_history max_history dry_run import upgrade"), (*exchange).recoverSite},
		{http.MethodPost, "/v1/sites/{site}/transfer", admin, nil, (*exchange).runTransferStep},
		{http.MethodPost, "/v1/sites/{site}/resume", admin, nil, (*exchange).resumeSite},
		{http.MethodGet, "/v1/audit", read, strings.Fields("site since until kind message member"), (*exchange).exportAudit},
		{http.MethodGet, "/v1/rosters", admin, nil, (*exchange).getRosters},
		{http.MethodDelete, "/v1/tokens/{token_id}", admin, strings.Fields("expires_at"), (*exchange).revokeToken},

		{http.MethodGet, "/healthz", nil, nil, (*exchange).getLiveness},
		{http.MethodGet, "/readyz", nil, nil, (*exchange).getReadiness},
		{http.MethodGet, "/metrics", nil, nil, (*exchange).getMetrics},
		{http.MethodGet, "/openapi.json", nil, nil, (*exchange).getSpecification},
	}, slices.Concat(listArtifactRoutes(), listIdentityRoutes())...)
}

func (s *server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	methodsByPath := map[string][]string{}
	for _, route := range listRoutes() {
		mux.HandleFunc(route.method+" "+route.path, s.bindRoute(route))
		methodsByPath[route.path] = append(methodsByPath[route.path], route.method)
	}
	for path, methods := range methodsByPath {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			allowed := strings.Join(methods, ", ")
			writer.Header().Set("Allow", allowed)
			writeProblem(writer, newProblem(http.StatusMethodNotAllowed, "method", request.Method, "is not allowed on %s; use %s", path, allowed))
		})
	}
	dashboard.Register(mux)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeProblem(writer, newProblem(http.StatusNotFound, "path", request.URL.Path, "is not part of the API; /openapi.json lists the paths"))
	})
	return identifyAnswers(limitUnreadBodies(mux))
}

func (s *server) bindRoute(route route) http.HandlerFunc {
	observe := s.metrics.newRouteObserver(route.method, route.path)
	return func(writer http.ResponseWriter, request *http.Request) {
		startedAt := time.Now()
		normalizeMemberName(request)
		x := &exchange{server: s, writer: writer, request: request}
		if err := x.serveRoute(&route); err != nil {
			problem := s.convertError(err)
			x.statusCode = cmp.Or(x.statusCode, problem.Status)
			setTicketHeader(writer.Header(), cmp.Or(problem.Ticket, x.answerTicket.formatTicket()))
			writeProblem(writer, markMalformed(problem, &route))
		}
		observe(x.statusCode, startedAt)
	}
}

func (s *server) convertError(err error) *client.Problem {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem
	}
	s.logger.Error("API request failed", "error", err)
	return newGeneralProblem(http.StatusInternalServerError, "%v", err)
}
