package fleet

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Authority is the key that signs every certificate and token of a fleet.
type Authority struct {
	Key ed25519.PrivateKey
}

// LoadAuthority reads the authority's key from path, which is the key file or the fleet directory.
func LoadAuthority(path string) (Authority, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, AuthorityFileName)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return Authority{}, fmt.Errorf("read the fleet authority: %w", err)
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
			return Authority{Key: key}, nil
		}
	}
	return Authority{}, fmt.Errorf("%s is not the %s that `kernwick init` wrote", path, AuthorityFileName)
}

// PublicKey returns the key that verifies certificates and tokens.
func (a Authority) PublicKey() ed25519.PublicKey { return a.Key.Public().(ed25519.PublicKey) }

// SignCertificate returns the certificate of the member at index in site.
func (a Authority) SignCertificate(site *roster.Roster, index memberset.Index, notAfter time.Time) identity.Certificate {
	member := &site.Members[index]
	certificate := identity.Certificate{
		Name: member.Name, Site: site.Site, Index: index, Role: member.Role, PublicKey: member.PublicKey, NotAfter: notAfter.Unix(),
	}
	certificate.Sign(a.Key)
	return certificate
}

func encodePrivateKey[Key ed25519.PrivateKey | *ecdsa.PrivateKey](key Key) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), nil
}
