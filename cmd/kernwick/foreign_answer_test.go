package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

func TestNoChangeSucceedsOnTheAnswerOfAProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet { // A release is sent only once a gateway has issued a ticket.
			writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte(`{"status": "maintenance"}`))
	}))
	defer proxy.Close()
	t.Setenv(apiVariable, proxy.URL)
	t.Setenv(tokenVariable, "token")
	for _, commandLine := range []string{"zones release s00/z01 --holder door --closure-id c1", "tokens revoke 0123456789abcdef", "messages expire s00~a~1~1"} {
		operator{T: t}.runCommand(commandLine, cli.ExitCodeError, "outcome unknown", "comes from a proxy")
	}
}
