package main

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/apiadvice"
	"github.com/kernwick/kernwick/internal/base/testlock"
)

func TestAdviceForAnUnknownOutcomeMatchesTheCommand(t *testing.T) {
	for path, expected := range map[string]string{"publish": "--idempotency-key", "zones close": "zones list", "sites set-voters": "`kernwick sites`"} {
		command, _, err := newRootCommand().Find(strings.Fields(path))
		if err != nil {
			t.Fatal(err)
		}
		if advice := apiadvice.ExplainError(command, client.ErrOutcomeUnknown).Error(); !strings.Contains(advice, expected) {
			t.Errorf("the advice for %s is %q, expected one with %q", path, advice, expected)
		}
	}
}

func TestTimeoutFlagWaitsForAGatewayThatStartsLater(t *testing.T) {
	address := testlock.ReserveAddress(t)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/problem+json")
		response.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(response, `{"status":404,"title":"Not Found","detail":"started"}`)
	})}
	defer func() { _ = server.Close() }()
	time.AfterFunc(3*listenerProbeInterval, func() {
		if listener, err := net.Listen("tcp", address); err == nil {
			_ = server.Serve(listener)
		}
	})
	root := newRootCommand()
	root.SetArgs([]string{"sites", "--api", "http://" + address, "--token", "t", "--timeout", "1m"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "started") {
		t.Errorf("the error is %v, expected the answer of the gateway", err)
	}
}
