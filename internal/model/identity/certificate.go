// Package identity defines who a node is (its certificate) and what it can do
// (its capabilities).
package identity

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Role is the permission level of a node. Each role includes the lower ones.
type Role uint8

const (
	// Leaf speaks only for itself.
	Leaf Role = iota
	// Relay forwards messages and merges receipts within its site.
	Relay
	// Gateway also serves the API, links sites and may vote in a ledger.
	Gateway
)

func (r Role) String() string { return [...]string{"leaf", "relay", "gateway"}[r] }

// PublicKey is a node's static X25519 key.
type PublicKey [32]byte

// PrivateKey is the secret that matches a PublicKey.
type PrivateKey [32]byte

// Certificate binds a key to a member of a site.
type Certificate struct {
	Name      string
	Site      string
	Index     memberset.Index
	Role      Role
	PublicKey PublicKey
	// NotAfter is the last valid second, in Unix time.
	NotAfter  int64
	Signature Signature
	// Generation is that of the root behind Signature. It is not encoded: Trust.VerifyCertificate sets it.
	Generation Generation
}

// Credentials is what a node needs to authenticate itself and its peers.
type Credentials struct {
	Certificate Certificate
	PrivateKey  PrivateKey
	// Authority is the fleet's first root, which identifies it. Trust may be empty if that is the only one.
	Authority ed25519.PublicKey
	Trust     Trust
	// Delegations has the issuer of Certificate, unless a root has signed that.
	Delegations []Delegation
	// Former is a relay's certificate from the former root, while that is accepted.
	Former *Certificate
	// IsTransferred means that the node's name had a membership before, in any site. It is not signed, and concerns only the node itself.
	IsTransferred bool
}

const signatureContext = "kernwick certificate v1\x00"

// Sign sets Signature with the key of a root or of a site's issuer.
func (c *Certificate) Sign(authority ed25519.PrivateKey) {
	copy(c.Signature[:], ed25519.Sign(authority, c.appendFields([]byte(signatureContext))))
}

// Verify checks the signature, and that the certificate has not expired at wallTime.
func (c *Certificate) Verify(authority ed25519.PublicKey, wallTime time.Time) error {
	return cmp.Or(c.VerifySignature(authority), c.CheckExpiry(wallTime))
}

// VerifySignature checks that authority signed the certificate.
func (c *Certificate) VerifySignature(authority ed25519.PublicKey) error {
	if !ed25519.Verify(authority, c.appendFields([]byte(signatureContext)), c.Signature[:]) {
		return errForeignCertificate
	}
	return nil
}

var errForeignCertificate = errors.New("certificate is not signed by this fleet's authority")

// ErrExpired is wrapped by the error about an expired certificate.
var ErrExpired = errors.New("expired")

// CheckExpiry returns an error if the certificate has expired at wallTime.
func (c *Certificate) CheckExpiry(wallTime time.Time) error {
	if wallTime.Unix() > c.NotAfter {
		return fmt.Errorf("certificate of %s %w at %s", c.Name, ErrExpired, FormatExpiry(c.NotAfter))
	}
	return nil
}

// FormatExpiry returns a NotAfter in RFC 3339.
func FormatExpiry(notAfter int64) string { return time.Unix(notAfter, 0).UTC().Format(time.RFC3339) }

// Append appends the signed fields and the signature.
func (c *Certificate) Append(buffer []byte) []byte {
	return append(c.appendFields(buffer), c.Signature[:]...)
}

func (c *Certificate) appendFields(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, c.Name), c.Site)
	buffer = append(codec.AppendUint(buffer, c.Index), byte(c.Role))
	return codec.AppendUint(append(buffer, c.PublicKey[:]...), c.NotAfter)
}

// ReadCertificate parses what Certificate.Append wrote. It does not verify the signature.
func ReadCertificate(reader *codec.Reader) Certificate {
	certificate := Certificate{
		Name:  reader.Text(message.MaxNameLength),
		Site:  reader.Text(message.MaxNameLength),
		Index: memberset.Index(reader.Bounded(uint64(memberset.MaxIndex))),
		Role:  Role(reader.Bounded(uint64(Gateway))),
	}
	copy(certificate.PublicKey[:], reader.Fixed(len(certificate.PublicKey)))
	certificate.NotAfter = int64(reader.Bounded(math.MaxInt64))
	copy(certificate.Signature[:], reader.Fixed(len(certificate.Signature)))
	return certificate
}
