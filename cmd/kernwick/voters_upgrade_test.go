package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
)

func TestFirstReleaseGatewayGetsNoChangeOfEveryVoter(t *testing.T) {
	var isChanged atomic.Bool
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/sites/s00", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(client.Site{Name: "s00", Voters: []client.Voter{
			{Name: "g0", Reachable: true}, {Name: "unreachable"}, {Name: "recovering", Reachable: true, Recovering: true},
		}})
	})
	routes.HandleFunc("PUT /v1/sites/s00/voters", func(writer http.ResponseWriter, _ *http.Request) {
		isChanged.Store(true)
		_, _ = writer.Write([]byte("{}"))
	})
	routes.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusNotFound)
		_, _ = writer.Write([]byte(`{"title": "Not Found", "status": 404, "detail": "no such route"}`))
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
		routes.ServeHTTP(writer, request)
	}))
	defer server.Close()
	api := &connection{command: &cobra.Command{}, addresses: server.URL, token: "token", timeout: time.Minute}
	api.command.SetContext(t.Context())
	if err := api.openClient(); err != nil {
		t.Fatal(err)
	}
	defer api.Close()
	for _, voters := range [][]string{{"n0"}, {"n0", "n1", "unreachable"}, {"n0", "n1", "recovering"}, {"n0", "n1", "g0"}} {
		err := api.changeVoters("s00", voters)
		if expected := slices.Contains(voters, "g0"); isChanged.Load() != expected || (err == nil) != expected {
			t.Errorf("changeVoters to %v returns %v; the request was sent: %t", voters, err, isChanged.Load())
		}
	}
}
