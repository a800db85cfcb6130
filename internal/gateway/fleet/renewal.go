package fleet

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Renew signs a new certificate for the key that the member at index of site already has, and writes it to the
// member's directory within a fleet directory. If that holds a TLS certificate from the fleet's CA, it is renewed too.
func (i *Issuer) Renew(directory string, site *roster.Roster, index memberset.Index) (hasTLS bool, err error) {
	certificate := i.Authority.SignCertificate(site, index, i.GetNotAfter(site.Site))
	nodeDirectory := GetNodeDirectory(directory, certificate.Name)
	if err := store.CreateDirectory(nodeDirectory, 0o700); err != nil {
		return false, err
	}
	if err := store.ReplaceOSFile(filepath.Join(nodeDirectory, config.RenewalFileName), config.EncodeCertificate(&certificate), 0o644); err != nil {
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
	if current.CheckSignatureFrom(parent) != nil {
		return false, nil // The operator's own CA issued it.
	}
	current.SerialNumber, current.NotBefore, current.NotAfter = nil, tlsNotBefore, notAfter
	encoded, err := x509.CreateCertificate(rand.Reader, current, parent, current.PublicKey, parentKey)
	if err != nil {
		return false, fmt.Errorf("renew %s: %w", path, err)
	}
	return true, store.ReplaceOSFile(path, encodeTLSCertificate(encoded), 0o644)
}

// RenewTLSAuthority rewrites the CA certificate in a fleet directory. Its key and name stay, so clients may keep an older copy.
func (i *Issuer) RenewTLSAuthority(directory string) error {
	certificate, err := i.Authority.EncodeTLSAuthority()
	if err != nil {
		return err
	}
	return store.ReplaceOSFile(filepath.Join(directory, TLSAuthorityFileName), certificate, 0o644)
}
