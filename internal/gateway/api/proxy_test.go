package api_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

func TestRejectionOfAProxysSecondCopyLeavesTheOutcomeUnknown(t *testing.T) {
	fleet, gateway := startFleet(t)
	proxied := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if request.Method == http.MethodDelete {
			gateway.ServeHTTP(httptest.NewRecorder(), request)
			request.Header.Set("Authorization", "Bearer revoked")
		}
		gateway.ServeHTTP(writer, request)
	})
	closure, err := proxied.CloseZone(t.Context(), client.Closure{Site: "s00", Zone: "z01", Holder: "door"})
	requireNoError(t, err)
	release := client.Release{Site: "s00", Zone: "z01", Holder: "door", ClosureID: closure.ClosureID}
	if err := proxied.ReleaseZone(t.Context(), release); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error behind the proxy is %v, expected ErrOutcomeUnknown", err)
	}
	for option, expected := range map[string]string{client.DirectConnectionOption: "", "keep-alive": "true"} {
		answer := gateway.sendRequest("DELETE /v1/members/unknown", "", client.RequestIDHeader, "id", "Connection", option)
		checkEqual(t, client.ProxiedHeader+" with the option "+option, answer.header.Get(client.ProxiedHeader), expected)
	}
}

func TestSpacesAroundAKeyDoNotCountOverHTTP2(t *testing.T) {
	fleet, gateway := startFleet(t)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	const target = "/v1/messages?sender=s00/orders&to=class=robot"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.url+target, nil)
	requireNoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + fleet.AdminToken}, "Idempotency-Key": {" key "}}
	answer, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Do(request)
	requireNoError(t, err)
	defer answer.Body.Close()
	checkEqual(t, "status over HTTP/2", answer.StatusCode, http.StatusAccepted)
	repeated := gateway.sendRequest("POST "+target, "", "Idempotency-Key", " key ").requireStatus(http.StatusAccepted)
	checkEqual(t, "replayed", decodeResponse[client.Status](repeated).Replayed, true)
}
