package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/token"
)

const (
	// maxJSONBodyBytes holds the positions of every member of a full site.
	maxJSONBodyBytes = 8 << 20
	jsonContentType  = "application/json"
)

// exchange is one request and its response.
type exchange struct {
	*server
	writer  http.ResponseWriter
	request *http.Request
	// claims is nil on a public route.
	claims *token.Claims
	query  queryReader
	// statusCode is set once the response has begun.
	statusCode int
}

func (x *exchange) serve(route *route) error {
	if len(route.actions) > 0 {
		if err := x.authenticate(route.actions); err != nil {
			return err
		}
	}
	var err error
	if x.query, err = parseQuery(x.request.URL.RawQuery, route.parameters); err != nil {
		return err
	}
	return route.handle(x)
}

func (x *exchange) writeBody(statusCode int, contentType string, body []byte) {
	x.statusCode = statusCode
	writeBody(x.writer, statusCode, contentType, body)
}

// writeBody ignores write errors, which mean that the client has left.
func writeBody(writer http.ResponseWriter, statusCode int, contentType string, body []byte) {
	header := writer.Header()
	setContentType(header, contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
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
	body, err := json.Marshal(value)
	if err == nil {
		x.writeBody(statusCode, jsonContentType, append(body, '\n'))
	}
	return err
}

// readJSON parses the body whatever its Content-Type, because curl sends a form type by default.
func readJSON[T any](x *exchange) (*T, error) {
	body, release, err := x.readBody(controlPool, maxJSONBodyBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	return decodeJSON[T](body)
}

func decodeJSON[T any](body []byte) (*T, error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	value := new(T)
	err := decoder.Decode(value)
	if typeErr, isTypeErr := errors.AsType[*json.UnmarshalTypeError](err); isTypeErr && typeErr.Field != "" {
		return nil, newProblem(http.StatusBadRequest, typeErr.Field, typeErr.Value, "is the wrong JSON type or out of range; /openapi.json has the schema")
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil, newProblem(http.StatusBadRequest, "body", "", "must be a JSON object")
	case err != nil:
		return nil, newProblem(http.StatusBadRequest, "body", string(body), "is not valid: %s", strings.TrimPrefix(err.Error(), "json: "))
	case len(bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff"))[decoder.InputOffset():])) > 0:
		return nil, newProblem(http.StatusBadRequest, "body", string(body), "has data after the JSON object")
	}
	return value, nil
}
