package api

import (
	"crypto/ed25519"
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

// Under the rules of the first release, an empty batch of any source renews every position.
func TestReadingTheLedgersTimeProposesNoEmptyBatch(t *testing.T) {
	var hasReport atomic.Bool
	gateway := answeringGateway{Gateway: &stalledGateway{}, answer: func(operation ledger.Operation) *ledger.Response {
		if batch, isBatch := operation.(*ledger.SetPositions); isBatch && len(batch.Positions) == 0 {
			t.Errorf("the ledger received an empty batch of source %q", batch.Source)
		} else if isBatch {
			hasReport.Store(true)
		}
		return &ledger.Response{}
	}}
	authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	credentials := identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), Certificate: identity.Certificate{Site: "s00"}}
	listener := httptest.NewServer(newServer(gateway, &config.Node{Credentials: credentials}, slog.Default()).buildHandler())
	defer listener.Close()
	feed, err := client.New(client.Config{
		Addresses: []string{listener.URL}, Token: token.Issue(authority, token.Claims{ID: "1", Name: "test", Actions: []token.Action{token.Admin}}),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	if err := feed.SetPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{"robot": {"z0"}}}); err != nil || !hasReport.Load() {
		t.Errorf("SetPositions returned %v and hasReport is %t, expected nil and true", err, hasReport.Load())
	}
}
