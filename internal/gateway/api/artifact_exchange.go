package api

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/artifactapi"
	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func listArtifactRoutes() (routes []route) {
	for _, r := range artifactapi.ListRoutes() {
		routes = append(routes, route{r.Method, r.Path, r.Actions, r.Parameters, func(x *exchange) error { return r.Handle(artifactExchange{x}) }})
	}
	return routes
}

// artifactExchange implements artifactapi.Exchange.
type artifactExchange struct{ *exchange }

func (x artifactExchange) GetRequest() *http.Request     { return x.request }
func (x artifactExchange) GetClaims() *token.Claims      { return x.claims }
func (x artifactExchange) ListRosters() []*roster.Roster { return x.rosters }
func (x artifactExchange) AuthorizeTargets(selector string) error {
	return x.authorizeTargets(selector)
}
func (x artifactExchange) ReadText(name string) string { return x.query.getText(name) }
func (x artifactExchange) ReadWait() *time.Duration    { return x.query.getWait() }
func (x artifactExchange) ReadLevel() protocol.Level   { return x.query.getLevel() }
func (x artifactExchange) GetQueryError() error        { return x.query.err }

func (x artifactExchange) ReadInteger(name string, maximum int) int {
	return x.query.getInteger(name, maximum)
}

func (x artifactExchange) AuthorizeSite(site string) error {
	_, err := x.authorizeSite(site, "site", site, http.StatusNotFound)
	return err
}

func (x artifactExchange) ReadJSON(value any) error {
	body, release, err := x.readBody(controlPool, maxJSONBodyBytes)
	if err != nil {
		return err
	}
	defer release()
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	return decodeJSONInto(body, value)
}

func (x artifactExchange) ReadPayload() (payload []byte, contentType string, release func(), err error) {
	payload, release, err = x.readBody(pool(message.Bulk), int64(x.limits.MaxPayloadBytes))
	return payload, x.getPayloadContentType(), release, err
}

func (x artifactExchange) CallLedger(site string, operation protocol.Operation) (*protocol.Response, error) {
	request := &protocol.Request{Operation: operation}
	return x.callLedger(site, request, ledgerTimeout+time.Duration(request.GetContent().Size)*time.Second/replicationBytesPerSecond)
}

func (x artifactExchange) QueryLedger(ctx context.Context, site string, query protocol.Operation, timeout time.Duration) (response *protocol.Response, err error) {
	err = x.watchLedger(ctx, site, &protocol.Request{Operation: query, TokenID: x.claims.ID}, timeout, func(first *protocol.Response) bool {
		response = first
		return false
	})
	return response, err
}

func (x artifactExchange) WriteJSON(statusCode int, value any) error {
	return writeJSON(x.exchange, statusCode, value)
}

func (x artifactExchange) StartBody(header http.Header, contentType string, size int) io.Writer {
	x.statusCode = http.StatusOK
	maps.Copy(x.writer.Header(), header)
	setContentType(x.writer.Header(), contentType)
	x.writer.Header().Set("Content-Length", strconv.Itoa(size))
	_ = http.NewResponseController(x.writer).SetWriteDeadline(time.Now().Add(httpserver.WriteTimeout + time.Duration(size)*time.Second/minUploadBytesPerSecond))
	return x.writer
}
