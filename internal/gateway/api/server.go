// Package api is the HTTP server of a gateway. It authenticates and validates
// each request, passes it to the ledger of the site concerned, and converts the
// answer to the JSON types of package client. docs/reference/http-api.md describes it.
package api

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/gateway/clearancewatch"
	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/gateway/identityapi"
	"github.com/kernwick/kernwick/internal/gateway/memberapi"
	"github.com/kernwick/kernwick/internal/gateway/monitoring"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
)

// Gateway is the running node behind the server. *daemon.Daemon implements it.
type Gateway interface {
	monitoring.Node
}

// server holds what all requests share.
type server struct {
	name    string
	gateway Gateway
	// site is the gateway's own site.
	site           string
	dataDirectory  string
	limits         protocol.Limits
	logger         *slog.Logger
	identities     *identityapi.Service
	uploads        *uploadBudget
	activeUploads  activeUploads
	memberLists    memberapi.ListBudget
	publishSlots   publishSlots
	publishWindows publishWindows
	healthCache    healthCache
	sharedWatches  clearancewatch.Table
	publishChains  publishChains
	pauses         pauseDetector
	tokenChecks    httpserver.SharedTicker
	metrics        *serverMetrics
	duplicateNames duplicateNameCache
	transport      *httpserver.Server
	nodeMetrics    monitoring.Collector
	scrapeMutex    sync.Mutex
	// indirectStreamCount counts the open streams that may pass through a proxy.
	indirectStreamCount atomic.Int64
}

// Serve serves the API on node.API.Listen until ctx is done.
func Serve(ctx context.Context, gateway Gateway, node *config.Node, logger *slog.Logger) error {
	listener, err := net.Listen("tcp", node.API.Listen.String())
	if err != nil {
		return fmt.Errorf("api.listen %s: %w", node.API.Listen, err)
	}
	return ServeListener(ctx, listener, gateway, node, logger)
}

// Middleware wraps the handler of all requests.
type Middleware func(http.Handler) http.Handler

// ServeListener is Serve on an open listener, which it closes.
func ServeListener(
	ctx context.Context, listener net.Listener, gateway Gateway, node *config.Node, logger *slog.Logger, middleware ...Middleware,
) error {
	defer listener.Close()
	apiServer := newServer(gateway, node, logger)
	ctx, cancelChecks := context.WithCancel(ctx)
	defer cancelChecks()
	go apiServer.checkOwnMember(node)
	go apiServer.pauses.runChecks(ctx)
	go apiServer.identities.RunRenewals(ctx)
	handler := apiServer.buildHandler()
	for _, wrap := range middleware {
		handler = wrap(handler)
	}
	return apiServer.transport.Serve(ctx, listener, handler)
}

func newServer(gateway Gateway, node *config.Node, logger *slog.Logger) *server {
	uploads := &uploadBudget{}
	s := &server{
		gateway:       gateway,
		site:          node.Credentials.Certificate.Site,
		name:          node.Credentials.Certificate.Name,
		dataDirectory: node.DataDirectory,
		limits:        node.Limits.WithDefaults(),
		transport:     httpserver.New(node.API, logger),
		logger:        logger,
		identities:    newIdentityService(gateway, node, logger),
		uploads:       uploads,
		metrics:       newServerMetrics(uploads),
	}
	s.pauses.minPause, s.pauses.readClock = min(s.limits.History, maxIgnoredPause), boottime.Now
	s.nodeMetrics = monitoring.Collector{
		Gateway: gateway, Site: s.site, DataDirectory: s.dataDirectory, Limits: s.limits, LedgerTimeout: fanOutTimeout,
		ListDuplicateNames: s.duplicateNames.listNames, GetTLSExpiry: s.transport.GetCertificateExpiry,
		GetMemberExpiry: s.identities.GetMemberExpiry, WriteIdentityMetrics: s.identities.WriteMetrics,
	}
	return s
}
