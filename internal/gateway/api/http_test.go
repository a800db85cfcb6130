package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

const (
	closureQuery = "sender=s00/closures&to=site=s00,class=robot&require=zone=z01&subject=z01&priority=safety"
	robot0       = "s00-robot-0000"
	robot1       = "s00-robot-0001"
	robot2       = "s00-robot-0002"
)

// endpoint sends raw requests to one gateway, as curl would.
type endpoint struct {
	*testing.T
	url, token string
}

type response struct {
	*testing.T
	request    string
	statusCode int
	header     http.Header
	body       []byte
}

func startFleet(t *testing.T) (*apitest.Fleet, endpoint) {
	t.Parallel()
	fleet := apitest.StartFleet(t)
	return fleet, endpoint{t, fleet.URLs[0], fleet.AdminToken}
}

// sendRequest takes a request line such as "GET /healthz", and header names and values in alternation.
// A gateway that has stalled dates a request without a time before the stall, and asks for a repetition if a change lies between.
func (e endpoint) sendRequest(requestLine, body string, headers ...string) response {
	e.Helper()
	for attempt := 1; ; attempt++ {
		answer := e.sendReader(requestLine, strings.NewReader(body), headers...)
		if len(headers) > 0 || attempt == 3 || answer.statusCode != http.StatusServiceUnavailable ||
			!strings.Contains(string(answer.body), "has a later change of the same member or setting") {
			return answer
		}
		time.Sleep(500 * time.Millisecond)
	}
}

// The repetition in sendRequest would hide a gateway that dates requests too early without a stall.
func TestConsecutiveChangesOfAMemberNeedNoRepetitionWithoutAStall(t *testing.T) {
	_, gateway := startFleet(t)
	apitest.WaitUntil(t, "5 consecutive changes succeed at their first attempts", func() bool {
		for range 5 {
			if gateway.sendReader("PATCH /v1/members/"+robot0, strings.NewReader(`{"labels": {"team": "red"}}`)).statusCode != http.StatusOK {
				return false
			}
		}
		return true
	})
}

func (e endpoint) sendReader(requestLine string, body io.Reader, headers ...string) response {
	e.Helper()
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(e.Context(), method, e.url+target, body)
	requireNoError(e.T, err)
	request.Header.Set("Authorization", "Bearer "+e.token)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	received, err := http.DefaultClient.Do(request)
	requireNoError(e.T, err)
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	requireNoError(e.T, err)
	return response{e.T, requestLine, received.StatusCode, received.Header, data}
}

func (e endpoint) publishMessage(query string, expectedStatusCode int) client.Status {
	e.Helper()
	return decodeResponse[client.Status](e.sendRequest("POST /v1/messages?"+query, "payload").requireStatus(expectedStatusCode))
}

func (r response) requireStatus(expected int) response {
	r.Helper()
	if r.statusCode != expected {
		r.Fatalf("%s: status is %d, expected %d: %s", r.request, r.statusCode, expected, r.body)
	}
	return r
}

// checkProblem also checks that the problem is well-formed.
func (r response) checkProblem(expectedStatusCode int, expectedParameter string) client.Problem {
	r.Helper()
	problem := decodeResponse[client.Problem](r)
	if r.statusCode != expectedStatusCode || problem.Status != expectedStatusCode || problem.Parameter != expectedParameter ||
		problem.Detail == "" || r.header.Get("Content-Type") != client.ProblemContentType {
		r.Errorf("%s: got %d %s, expected a problem with status %d and parameter %q", r.request, r.statusCode, r.body, expectedStatusCode, expectedParameter)
	}
	return problem
}

func (r response) checkDetail(expectedStatusCode int, expectedParameter, expectedSubstring string) {
	r.Helper()
	if detail := r.checkProblem(expectedStatusCode, expectedParameter).Detail; !strings.Contains(detail, expectedSubstring) {
		r.Errorf("%s: detail is %q, expected it to contain %q", r.request, detail, expectedSubstring)
	}
}

func decodeResponse[T any](r response) (value T) {
	r.Helper()
	if err := json.Unmarshal(r.body, &value); err != nil {
		r.Fatalf("%s: body %q: %v", r.request, r.body, err)
	}
	return value
}

var requireNoError = testcheck.RequireNoError

func checkEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("%s differs (-expected +actual):\n%s", name, difference)
	}
}
