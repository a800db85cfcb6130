package httpserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/aio"

	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// MaxHeaderBytes leaves room for two percent-encoded selectors of the maximum length.
	MaxHeaderBytes = 7 * roster.MaxSelectorLength
	// MaxStreamsPerConnection lets one HTTP/2 connection follow every message in flight.
	MaxStreamsPerConnection = 4096
)

// Server serves one listener.
type Server struct {
	logger      *slog.Logger
	connections connectionTable
	// tls is nil if the server uses plain HTTP.
	tls *tlsSource
}

// New returns a server that uses TLS if settings names a certificate.
func New(settings config.API, logger *slog.Logger) *Server {
	s := &Server{logger: logger, connections: connectionTable{entries: map[net.Conn]*connectionEntry{}}}
	if settings.TLSCertificate != "" {
		s.tls = &tlsSource{settings: settings, logger: logger}
	}
	return s
}

// MarkAuthorized takes the context of a request with a valid token. Its connection is then closed for a new one only while it is idle.
func (s *Server) MarkAuthorized(ctx context.Context) { s.connections.markAuthorized(ctx) }

// GetCertificateExpiry returns the end of the TLS certificate's validity, unless there is no usable one.
func (s *Server) GetCertificateExpiry() (notAfter time.Time, isKnown bool) {
	if s.tls != nil {
		if certificate, err := s.tls.getCertificate(nil); err == nil && certificate.Leaf != nil {
			return certificate.Leaf.NotAfter, true
		}
	}
	return time.Time{}, false
}

// Serve passes the requests of listener to handler until ctx is done. It may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) (err error) {
	if s.connections.maxCount, err = computeConnectionLimit(); err != nil {
		return err
	}
	httpServer := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       s.connections.addConnection,
		ConnState:         s.connections.handleStateChange,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    MaxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: MaxStreamsPerConnection, WriteByteTimeout: WriteTimeout},
		Protocols:         new(http.Protocols),
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)

	served := make(chan error, 1)
	go func() { served <- serveConnections(httpServer, aio.WrapListener(listener), s.tls) }()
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
