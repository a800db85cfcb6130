package httpserver

import (
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

// tlsSource provides the server's certificate, and follows changes of its files.
type tlsSource struct {
	settings config.API
	logger   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	// crossCertificates follow the certificate in its file.
	crossCertificates [][]byte
	loadedAt          time.Time
	hasFailed         bool
}

// getCertificate adds the cross-certificates for a client that asks for them in hello, which may be nil.
func (s *tlsSource) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.reloadFiles(); err != nil || hello == nil || !slices.Contains(hello.SupportedProtos, identity.CrossCertificateProtocol) {
		return s.certificate, err
	}
	extended := *s.certificate
	extended.Certificate = slices.Concat(extended.Certificate, s.crossCertificates)
	return &extended, nil
}

// reloadFiles keeps the previous certificate while the files are unusable, as in the middle of a copy.
func (s *tlsSource) reloadFiles() error {
	if s.certificate != nil && time.Since(s.loadedAt) < tlsReloadInterval {
		return nil
	}
	text, textErr := os.ReadFile(s.settings.TLSCertificate)
	key, keyErr := os.ReadFile(s.settings.TLSKey)
	loaded, err := tls.X509KeyPair(text, key)
	switch err = cmp.Or(textErr, keyErr, err); {
	case err == nil:
		s.certificate, s.crossCertificates = &loaded, nil
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if block.Type == identity.CrossCertificateBlockType {
				s.crossCertificates = append(s.crossCertificates, block.Bytes)
			}
		}
	case s.certificate == nil:
		return fmt.Errorf("TLS certificate %s with key %s: %w", s.settings.TLSCertificate, s.settings.TLSKey, err)
	case !s.hasFailed:
		s.logger.Warn("cannot reload the TLS certificate, so the previous one stays in use", "path", s.settings.TLSCertificate, "error", err)
	}
	s.loadedAt, s.hasFailed = time.Now(), err != nil
	return nil
}
