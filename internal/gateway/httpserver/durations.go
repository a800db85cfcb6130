package httpserver

import "time"

// For server.go.
const (
	readHeaderTimeout = 10 * time.Second
	// WriteTimeout bounds each write of a response. The handler sets that deadline, since a stream has many writes.
	WriteTimeout    = 30 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second
)

// For tls.go.
const (
	// tlsReloadInterval is the least time between two reads of the TLS files.
	tlsReloadInterval = time.Second
)
