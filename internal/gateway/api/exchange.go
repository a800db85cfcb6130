package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const jsonContentType = "application/json"

// exchange is one request and its response.
type exchange struct {
	*server
	writer  http.ResponseWriter
	request *http.Request
	// claims is nil on a public route.
	claims *token.Claims
	// rosters is as of the authentication.
	rosters      []*roster.Roster
	query        queryReader
	tickets      requestTickets
	answerTicket answerTicket
	// windowKey names the window that a publish is in, and releaseSubmission frees its slot.
	windowKey         windowKey
	releaseSubmission func()
	// closureID is set once the request has closed a zone.
	closureID string
	// isCancellation means that the request must not be executed, but its call cancelled.
	isCancellation bool
	// statusCode is set once the response has begun.
	statusCode int
}

func (x *exchange) serveRoute(route *route) error {
	var queryErr error
	x.query, queryErr = parseQuery(x.request.URL.RawQuery, route.parameters)
	if len(route.actions) > 0 {
		if err := x.verifyToken(); err != nil {
			return err
		}
		x.transport.MarkAuthorized(x.request.Context())
		queryErr = cmp.Or(queryErr, x.parseCancellation(), x.parseTickets())
		if route.isPublish() && !x.isCancellation {
			if err := x.admitPublish(); err != nil {
				return err
			}
			defer x.releaseSubmission()
		}
		if err := x.authorizeActions(route); err != nil {
			return err
		}
	}
	if queryErr != nil {
		return queryErr
	}
	if route.isPublish() && x.isCancellation {
		if err := x.readBodyParameters(route.parameters); err != nil {
			return err
		}
	}
	err := route.handle(x)
	if errors.Is(err, errCallCancelled) {
		return writeJSON(x, http.StatusOK, struct{}{})
	}
	return err
}

func (x *exchange) writeBody(statusCode int, contentType string, body []byte) {
	x.statusCode = statusCode
	setTicketHeader(x.writer.Header(), x.answerTicket.formatTicket())
	writeBody(x.writer, statusCode, contentType, body)
}

// writeBody ignores write errors, which mean that the client has left.
func writeBody(writer http.ResponseWriter, statusCode int, contentType string, body []byte) {
	header := writer.Header()
	setContentType(header, contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(httpserver.WriteTimeout))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body)
}

// setContentType also forbids caching, since a cached answer could report an old clearance.
func setContentType(header http.Header, contentType string) {
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
}

func writeJSON[T any](x *exchange, statusCode int, value T) error {
	// The token may have ended during the wait. The caller of a change must still learn its outcome.
	if x.request.Method == http.MethodGet && x.query.values.Has("wait") {
		if err := x.checkTokenIsCurrent(x.gateway.GetRosters()); err != nil {
			return err
		}
	}
	body, err := json.Marshal(value)
	if err == nil {
		x.writeBody(statusCode, jsonContentType, append(body, '\n'))
	}
	return err
}

// getPayloadContentType returns the type with which devices get the body.
func (x *exchange) getPayloadContentType() string {
	if contentType := x.request.Header.Get("Content-Type"); contentType != "" && contentType != formContentType {
		return contentType
	}
	return defaultContentType
}
