package api_test

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestPositionReportThatAProxyDelaysBeyondItsTTLHasLapsed(t *testing.T) {
	const ttl = 10 * time.Second
	_, gateway := startFleet(t)
	target, err := url.Parse(gateway.url)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(ttl)
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	delayed := gateway
	delayed.url = proxy.URL
	var symptom error
	if result := decodeResponse[client.PositionsResult](delayed.sendRequest(putPositions+"?ttl="+ttl.String(), allPositions).requireStatus(http.StatusOK)); len(result.Lapsed) == 0 {
		symptom = errors.New("positions that are older than their ttl are valid")
	}
	knownbug.ExpectFailure(t, "K12", symptom)
}

func TestDelayedReportOfTheGoClientHasLapsed(t *testing.T) {
	const ttl = 3 * time.Second
	fleet, _ := startFleet(t)
	for name, delaysReport := range map[string]bool{"reading of the time": false, "report": true} {
		delayed := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
			if isReport := request.Header.Get(client.CallIDHeader) != ""; isReport == delaysReport {
				time.Sleep(ttl)
			}
			gateway.ServeHTTP(writer, request)
		})
		result, err := delayed.ReportPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot0: {"z01"}}, TTL: new(client.TTL(ttl))})
		requireNoError(t, err)
		checkEqual(t, "position has lapsed after a delayed "+name, slices.Contains(result.Lapsed, robot0), true)
	}
}

func TestLateAnswerWithTheLedgersTimeDoesNotReorderReports(t *testing.T) {
	fleet, _ := startFleet(t)
	requireNoError(t, fleet.Client.SetPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot0: {"z01"}}}))
	// The estimated as_of of a delayed report must follow the previous report, and is early by up to the round trip of a reading.
	time.Sleep(250 * time.Millisecond)
	answerAt := time.Now().Add(2 * time.Second)
	delayed := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		answer := httptest.NewRecorder()
		gateway.ServeHTTP(answer, request)
		time.Sleep(time.Until(answerAt))
		maps.Copy(writer.Header(), answer.Header())
		writer.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(writer)
	})
	result, err := delayed.ReportPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot0: {"z02"}}})
	requireNoError(t, err)
	checkEqual(t, "position has lapsed", slices.Contains(result.Lapsed, robot0), false)
}

func TestSourceThatHasSentAsOfGetsNoValidPositionWithoutIt(t *testing.T) {
	_, gateway := startFleet(t)
	sendReport := func(query, zone string) client.PositionsResult {
		body := `{"ttl": "1h", "positions": {"` + robot0 + `": ["` + zone + `"]}}`
		return decodeResponse[client.PositionsResult](gateway.sendRequest(putPositions+query, body).requireStatus(http.StatusOK))
	}
	sendReport("?as_of="+sendReport("", "z01").LedgerTime, "z01")
	result := sendReport("", "z02")
	checkEqual(t, "position has lapsed without as_of", result.AsOfMissing && slices.Contains(result.Lapsed, robot0), true)
	result = sendReport("?as_of="+result.LedgerTime, "z02")
	checkEqual(t, "position has lapsed with as_of", result.AsOfMissing || slices.Contains(result.Lapsed, robot0), false)
}
