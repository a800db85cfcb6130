package fleet

import "time"

// For delegation.go.
const (
	// MinIssuerLifetime leaves the gateways several checks between the half of a certificate's lifetime and its end.
	MinIssuerLifetime = 10 * time.Second
)

// For spec.go.
const (
	// DefaultCertificateLifetime applies when a Spec sets none.
	DefaultCertificateLifetime = 10 * 365 * 24 * time.Hour
)
