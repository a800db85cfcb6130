package httpserver

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/node/config"
)

// tlsSource provides the server's certificate, and follows changes of its files.
type tlsSource struct {
	settings config.API
	logger   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
	hasFailed   bool
}

// getCertificate keeps the previous certificate while the files are unusable, as in the middle of a copy.
func (s *tlsSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.certificate != nil && time.Since(s.loadedAt) < tlsReloadInterval {
		return s.certificate, nil
	}
	loaded, err := tls.LoadX509KeyPair(s.settings.TLSCertificate, s.settings.TLSKey)
	switch {
	case err == nil:
		s.certificate = &loaded
	case s.certificate == nil:
		return nil, fmt.Errorf("TLS certificate %s with key %s: %w", s.settings.TLSCertificate, s.settings.TLSKey, err)
	case !s.hasFailed:
		s.logger.Warn("cannot reload the TLS certificate, so the previous one stays in use", "path", s.settings.TLSCertificate, "error", err)
	}
	s.loadedAt, s.hasFailed = time.Now(), err != nil
	return s.certificate, nil
}
