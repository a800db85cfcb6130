// Package identityapi is a gateway's part in identities: it verifies tokens, renews the certificates of its site's leaves, and has
// the HTTP handlers for issuers, tokens and joins. docs/reference/identity.md describes them.
package identityapi

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// surveyTimeout is how long the status waits for each site.
	surveyTimeout = 2 * time.Second
	// rosterPollInterval is how fast the issuer notices a join, and certificateCheckInterval how fast it notices a relay's report.
	rosterPollInterval       = 50 * time.Millisecond
	certificateCheckInterval = 2 * time.Second
	// takeoverDelay is how long a gateway leaves a due renewal to each gateway before it in the roster.
	takeoverDelay = time.Second
	// certificateTimeout is how long a join waits for its certificate. It covers a takeover by the third gateway.
	certificateTimeout = certificateCheckInterval + 3*takeoverDelay
	// recordRetryInterval separates the attempts to record one token of a former root.
	recordRetryInterval = time.Second
	// pruneInterval spaces the roster versions that only drop renewals which have arrived.
	pruneInterval = time.Minute
	// tokenWarningPeriod is how long before its expiry packaging/alerts.yaml reports a token.
	tokenWarningPeriod = 14 * 24 * time.Hour
	// maxJoinTokenLifetime bounds how long a forgotten token admits devices.
	maxJoinTokenLifetime = 366 * 24 * time.Hour
)

// Gateway is the running node.
type Gateway interface {
	Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) (keepGoing bool)) error
	GetRosters() []*roster.Roster
	// GetCredentials returns the node's own, with their latest renewal.
	GetCredentials() *identity.Credentials
}

// Service is safe for concurrent use.
type Service struct {
	gateway  Gateway
	logger   *slog.Logger
	verifier *token.Verifier
	// recordedTokens has, as keys, the digests of the tokens of former roots that a roster was seen to have.
	recordedTokens sync.Map
	// pendingRecords has, as keys, the digests of those that are being recorded.
	pendingRecords sync.Map
	// stopped is closed when RunRenewals ends.
	stopped chan struct{}
	// ownSite is the result of the last check, or nil.
	ownSite atomic.Pointer[client.SiteAuthority]
}

// NewService returns the service of gateway.
func NewService(gateway Gateway, logger *slog.Logger) *Service {
	service := &Service{gateway: gateway, logger: logger, stopped: make(chan struct{})}
	service.verifier = token.NewVerifier(service.authenticateToken)
	return service
}

// selectTrust returns the latest roots in the gateway's credentials and in rosters. The credentials follow the rosters only after a write.
func (s *Service) selectTrust(rosters []*roster.Roster) *identity.Trust {
	return roster.SelectLatestTrust(s.gateway.GetCredentials().GetTrust(), rosters)
}

func (s *Service) getTrust() *identity.Trust { return s.selectTrust(s.gateway.GetRosters()) }

func (s *Service) getOwnSiteName() string { return s.gateway.GetCredentials().Certificate.Site }

func (s *Service) findRoster(site string) *roster.Roster {
	return roster.FindSite(site, s.gateway.GetRosters())
}

// callLedger makes a call of the gateway's own.
func (s *Service) callLedger(ctx context.Context, site string, request *protocol.Request) (response *protocol.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.CallTimeout)
	defer cancel()
	err = s.gateway.Call(ctx, site, request, func(first *protocol.Response) bool {
		response = first
		return false
	})
	if err == nil && response.Err != nil {
		return nil, response.Err
	}
	return response, err
}

// waitUntil reports whether isMet has returned true within timeout.
func waitUntil(ctx context.Context, timeout time.Duration, isMet func() bool) bool {
	const pollInterval = 5 * time.Millisecond
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(pollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}
