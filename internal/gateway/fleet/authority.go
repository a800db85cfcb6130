package fleet

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// rootsBlockType is the PEM block of an authority's file that follows the keys after a rotation.
const rootsBlockType = "KERNWICK ROOTS"

// Authority is the root key, which signs the tokens, the issuers and the relays of a fleet.
type Authority struct {
	Key ed25519.PrivateKey
	// Trust is empty until the first rotation. FormerKey is set from a rotation until the retirement.
	Trust     identity.Trust
	FormerKey ed25519.PrivateKey
	// TLSCrossCertificates has a result of crossSignTLSAuthority for each rotation since 0.5.0, the latest last.
	TLSCrossCertificates [][]byte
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
	authority, isValid := decodeAuthority(data)
	if !isValid {
		return Authority{}, fmt.Errorf("%s is not the %s that `kernwick init` wrote", path, AuthorityFileName)
	}
	return authority, nil
}

func decodeAuthority(data []byte) (authority Authority, isValid bool) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, isKey := parsed.(ed25519.PrivateKey); isKey && authority.Key == nil {
			authority.Key = key
		} else if isKey {
			authority.FormerKey = key
		} else if block.Type == identity.CrossCertificateBlockType {
			authority.TLSCrossCertificates = append(authority.TLSCrossCertificates, block.Bytes)
		} else if reader := codec.NewReader(block.Bytes); block.Type == rootsBlockType {
			if authority.Trust = identity.ReadTrust(&reader); reader.Finish() != nil {
				return authority, false
			}
		}
	}
	if authority.Key == nil || authority.Trust.IsRotating() != (authority.FormerKey != nil) {
		return authority, false
	}
	return authority, !slices.ContainsFunc(authority.listSigners(), func(root signer) bool {
		return authority.GetTrust().Roots[root.generation].PublicKey != identity.GetSigningKey(root.key)
	})
}

// LockAuthority excludes other processes from a fleet directory until the result is closed.
// Of two concurrent rotations, one would overwrite the only copy of the other's root.
func LockAuthority(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("open the fleet directory: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another `kernwick authority` may be using: %w", directory, err), file.Close())
	}
	return file, nil
}

// Save replaces the authority of a fleet directory in one step, and adds its TLS authority to the earlier ones.
func (a Authority) Save(directory string) error {
	var data []byte
	for _, root := range a.listSigners() {
		encoded, err := encodePrivateKey(root.key)
		if err != nil {
			return err
		}
		data = append(data, encoded...)
	}
	data = append(data, pem.EncodeToMemory(&pem.Block{Type: rootsBlockType, Bytes: a.GetTrust().Append(nil)})...)
	data = a.appendCrossCertificates(data)
	if err := store.ReplaceOSFile(filepath.Join(directory, AuthorityFileName), data, 0o600); err != nil {
		return fmt.Errorf("write the fleet authority: %w", err)
	}
	return a.WriteTLSAuthorities(directory)
}

// Rotate returns a with a new random root. a must have no former one.
func (a Authority) Rotate() (Authority, error) {
	if a.Trust.GetLatest() == identity.MaxGeneration {
		return a, fmt.Errorf("the fleet has had the limit of %d rotations", identity.MaxGeneration)
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return a, err
	}
	rotated := Authority{Key: key, FormerKey: a.Key, Trust: a.GetTrust().AddRoot(a.Key, identity.GetSigningKey(key))}
	crossCertificate, err := a.crossSignTLSAuthority(rotated)
	if err != nil {
		return a, err
	}
	rotated.TLSCrossCertificates = append(slices.Clip(a.TLSCrossCertificates), crossCertificate)
	return rotated, nil
}

// RetireFormerRoot returns a with only its latest root accepted.
func (a Authority) RetireFormerRoot() Authority {
	return Authority{Key: a.Key, Trust: a.Trust.RetireFormerRoots(a.Key), TLSCrossCertificates: a.TLSCrossCertificates}
}

// PublicKey returns the latest root.
func (a Authority) PublicKey() ed25519.PublicKey { return a.Key.Public().(ed25519.PublicKey) }

// GetTrust returns every root that the fleet has had.
func (a Authority) GetTrust() *identity.Trust {
	if len(a.Trust.Roots) == 0 {
		return new(identity.NewTrust(a.PublicKey()))
	}
	return &a.Trust
}

// signer is the private key of an accepted root.
type signer struct {
	key        ed25519.PrivateKey
	generation identity.Generation
}

// listSigners returns the latest root first.
func (a Authority) listSigners() []signer {
	signers := []signer{{a.Key, a.Trust.GetLatest()}}
	if a.FormerKey != nil {
		signers = append(signers, signer{a.FormerKey, a.Trust.GetLatest() - 1})
	}
	return signers
}

func (s signer) signCertificate(site *roster.Roster, index memberset.Index, notAfter time.Time) identity.Certificate {
	certificate := site.BuildCertificate(index, identity.Validity{Generation: s.generation, NotAfter: notAfter.Unix()})
	certificate.Sign(s.key)
	return certificate
}

func encodePrivateKey[Key ed25519.PrivateKey | *ecdsa.PrivateKey](key Key) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), nil
}
