// Package api is the HTTP server of a gateway. It authenticates and validates
// each request, passes it to the ledger of the site concerned, and converts the
// answer to the JSON types of package client. docs/reference/http-api.md describes it.
package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/identityapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

const (
	readHeaderTimeout = 10 * time.Second
	writeTimeout      = 30 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = 2 * time.Second
	// maxHeaderBytes leaves room for two percent-encoded selectors of the maximum length.
	maxHeaderBytes = 7 * roster.MaxSelectorLength
	// maxStreamsPerConnection lets one HTTP/2 connection follow every message in flight.
	maxStreamsPerConnection = 4096
)

// Gateway is the running node behind the server. *daemon.Daemon implements it.
type Gateway interface {
	Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) (keepGoing bool)) error
	GetHealth() engine.Health
	GetRosters() []*roster.Roster
	GetCounters() engine.Counters
	GetCertificateStatus() daemon.CertificateStatus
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
	publishSlots   publishSlots
	publishWindows publishWindows
	healthCache    healthCache
	sharedWatches  sharedWatches
	publishChains  publishChains
	metrics        *serverMetrics
	duplicateNames duplicateNameCache
	connections    connectionTable
	// indirectStreamCount counts the open streams that may pass through a proxy.
	indirectStreamCount atomic.Int64
	// tls is nil if the server uses plain HTTP.
	tls *tlsSource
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
	maxConnectionCount, err := computeConnectionLimit()
	if err != nil {
		return err
	}
	apiServer := newServer(gateway, node, logger)
	apiServer.connections = connectionTable{maxCount: maxConnectionCount, entries: map[net.Conn]*connectionEntry{}}
	ctx, cancelChecks := context.WithCancel(ctx)
	defer cancelChecks()
	go apiServer.checkOwnMember(node)
	go apiServer.identities.RunRenewals(ctx)
	handler := apiServer.buildHandler()
	for _, wrap := range middleware {
		handler = wrap(handler)
	}
	httpServer := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       apiServer.connections.addConnection,
		ConnState:         apiServer.connections.handleStateChange,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreamsPerConnection, WriteByteTimeout: writeTimeout},
		Protocols:         new(http.Protocols),
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)

	served := make(chan error, 1)
	go func() { served <- serveConnections(httpServer, aio.WrapListener(listener), apiServer.tls) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if httpServer.Shutdown(shutdownCtx) != nil {
		return httpServer.Close()
	}
	return nil
}

func serveConnections(httpServer *http.Server, listener net.Listener, source *tlsSource) error {
	if source == nil {
		if address, isTCP := listener.Addr().(*net.TCPAddr); !isTCP || !address.IP.IsLoopback() {
			return fmt.Errorf("api.listen %s is not a loopback address, so it needs a TLS certificate and key", listener.Addr())
		}
		return httpServer.Serve(listener)
	}
	if _, err := source.getCertificate(nil); err != nil {
		return err
	}
	httpServer.TLSConfig = &tls.Config{GetCertificate: source.getCertificate}
	return httpServer.ServeTLS(listener, "", "")
}

func newServer(gateway Gateway, node *config.Node, logger *slog.Logger) *server {
	uploads := &uploadBudget{}
	var source *tlsSource
	if node.API.TLSCertificate != "" {
		source = &tlsSource{settings: node.API, logger: logger}
	}
	return &server{
		gateway:       gateway,
		site:          node.Credentials.Certificate.Site,
		name:          node.Credentials.Certificate.Name,
		dataDirectory: node.DataDirectory,
		limits:        node.Limits.WithDefaults(),
		tls:           source,
		logger:        logger,
		identities:    newIdentityService(gateway, node, logger),
		uploads:       uploads,
		metrics:       newServerMetrics(uploads),
	}
}
