package api_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// Every fleet of package apitest runs this check on its real exchanges.
func TestSpecificationCheckFindsEachKindOfDisagreement(t *testing.T) {
	specification, err := apitest.LoadSpecification(http.FileServer(http.Dir(".")))
	requireNoError(t, err)
	const jsonType, streamType = "application/json", "text/event-stream"
	for _, test := range []struct {
		target, contentType string
		statusCode          int
		body, expectedError string
	}{
		{"/v1/sites", jsonType, 200, `{"sites": []}`, ""},
		{"/v1/sites", jsonType, 200, `{}`, "missing property"},
		{"/v1/sites", jsonType, 202, `{"sites": []}`, "not declared"},
		{"/v1/sites", jsonType, 500, `{}`, "not declared"},
		{"/v1/sites/s00/zones/events", streamType, 200, "event: zones\ndata: {\"zones\": []}\n\n:\n\nevent: end\ndata: {}\n\n", ""},
		{"/v1/sites/s00/zones/events", streamType, 200, ":\n\nevent: zones\ndata: {\"zones\": 1}\n\n", "oneOf"},
		{"/v1/sites/s00/zones/events", streamType, 200, "event: other\ndata: {}\n\n", "oneOf"},
		{"/v1/audit", "application/jsonl", 200, "{\"kind\": \"end\"}\n{}\n", "missing property"},
		{"/v1/messages/m/clearance/events", streamType, 200, "", "without the required parameter zone"},
	} {
		var reported error
		specification.CheckExchanges(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", test.contentType)
			writer.WriteHeader(test.statusCode)
			fmt.Fprint(writer, test.body)
		}), func(err error) { reported = err }).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, test.target, nil))
		if (reported == nil) != (test.expectedError == "") || reported != nil && !strings.Contains(reported.Error(), test.expectedError) {
			t.Errorf("%s with %d %q: error is %v, expected %q", test.target, test.statusCode, test.body, reported, test.expectedError)
		}
	}
}

// closedConnection is the ResponseWriter of a client that has taken another gateway's answer.
type closedConnection struct{ *httptest.ResponseRecorder }

func (closedConnection) Write([]byte) (int, error) { return 0, net.ErrClosed }

func TestSpecificationCheckAllowsAPartialLineOnlyAfterAFailedWrite(t *testing.T) {
	specification, err := apitest.LoadSpecification(http.FileServer(http.Dir(".")))
	requireNoError(t, err)
	for writer, expectsError := range map[http.ResponseWriter]bool{httptest.NewRecorder(): true, closedConnection{httptest.NewRecorder()}: false} {
		var reported error
		specification.CheckExchanges(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/jsonl")
			fmt.Fprint(writer, "{\"kind\": \"end\"}\n{\"ki")
		}), func(err error) { reported = err }).ServeHTTP(writer, httptest.NewRequest(http.MethodGet, "/v1/audit", nil))
		if (reported != nil) != expectsError {
			t.Errorf("error with a %T is %v, expected an error: %t", writer, reported, expectsError)
		}
	}
}
