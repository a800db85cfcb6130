package fleet

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Renew signs a new certificate for the key that the member at index of site already has, and writes it to the
// member's directory within a fleet directory. If that holds a TLS certificate from the fleet's CA, it is renewed too.
func (i *Issuer) Renew(directory string, site *roster.Roster, index memberset.Index) (hasTLS bool, err error) {
	credentials := i.signCredentials(site, index)
	nodeDirectory := GetNodeDirectory(directory, credentials.Certificate.Name)
	if err := store.CreateDirectory(nodeDirectory, 0o700); err != nil {
		return false, err
	}
	if err := store.ReplaceOSFile(filepath.Join(nodeDirectory, config.RenewalFileName), config.EncodeRenewal(credentials), 0o644); err != nil {
		return false, err
	}
	return i.renewTLSCertificate(filepath.Join(nodeDirectory, TLSCertificateFileName), i.GetNotAfter(site.Site))
}

// renewTLSCertificate keeps the key and the host names, so that only a public file must reach the gateway.
func (i *Issuer) renewTLSCertificate(path string, notAfter time.Time) (isRenewed bool, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return false, fmt.Errorf("%s has no PEM certificate", path)
	}
	current, parseErr := x509.ParseCertificate(block.Bytes)
	parent, parentKey, err := i.Authority.deriveTLSAuthority()
	if err := cmp.Or(parseErr, err); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	isIssuer := func(root identity.Root) bool {
		return current.Issuer.CommonName == formatTLSAuthorityName(root.PublicKey[:])
	}
	if !slices.ContainsFunc(i.Authority.GetTrust().Roots, isIssuer) {
		return false, nil // The operator's own CA issued it.
	}
	current.SerialNumber, current.AuthorityKeyId, current.NotBefore, current.NotAfter = nil, nil, tlsNotBefore, notAfter
	encoded, err := x509.CreateCertificate(rand.Reader, current, parent, current.PublicKey, parentKey)
	if err != nil {
		return false, fmt.Errorf("renew %s: %w", path, err)
	}
	return true, store.ReplaceOSFile(path, i.Authority.encodeTLSChain(encoded), 0o644)
}

// WriteTLSAuthorities makes the CA certificates in a fleet directory have that of the latest root. It keeps every other CA.
func (a Authority) WriteTLSAuthorities(directory string) error {
	certificates, err := a.readTLSAuthorities(directory)
	if err != nil {
		return err
	}
	return store.ReplaceOSFile(filepath.Join(directory, TLSAuthorityFileName), certificates, 0o644)
}

// readTLSAuthorities returns the PEM certificates of a fleet directory, followed by that of the latest root if they lack it.
// That replaces the one of release 0.1.0, which has the same name and key, and is valid only from 2020.
func (a Authority) readTLSAuthorities(directory string) ([]byte, error) {
	latest, err := a.EncodeTLSAuthority()
	if err != nil {
		return nil, err
	}
	stored, err := os.ReadFile(filepath.Join(directory, TLSAuthorityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return latest, nil
	} else if err != nil || bytes.Contains(stored, latest) {
		return stored, err
	}
	others := bytes.TrimSpace(omitTLSAuthority(stored, a.PublicKey()))
	if len(others) == 0 {
		return latest, nil
	}
	return slices.Concat(others, []byte("\n"), latest), nil
}

// omitTLSAuthority returns the PEM text without the CA certificates of root.
func omitTLSAuthority(text []byte, root ed25519.PublicKey) (kept []byte) {
	for {
		block, rest := pem.Decode(text)
		if block == nil {
			return append(kept, text...)
		}
		part := text[:len(text)-len(rest)]
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.Subject.CommonName == formatTLSAuthorityName(root) {
			part = part[:bytes.LastIndex(part, []byte("-----BEGIN"))]
		}
		kept, text = append(kept, part...), rest
	}
}
