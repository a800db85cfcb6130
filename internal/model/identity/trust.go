package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Generation numbers the roots of a fleet from 0.
type Generation uint8

// MaxGeneration keeps a Trust within a few KiB.
const MaxGeneration Generation = 63

const (
	// TLSAuthorityNamePrefix begins the common name of each TLS authority that is derived from a root.
	TLSAuthorityNamePrefix = "Kernwick fleet "
	// CrossCertificateBlockType is the PEM block of a TLS authority that its predecessor has signed. Other programs skip it.
	CrossCertificateBlockType = "KERNWICK CROSS CERTIFICATE"
	// CrossCertificateProtocol is the ALPN name with which a client asks a gateway for those certificates.
	CrossCertificateProtocol = "kernwick-cross-certificates"
)

// SigningKey is the public key of a root or of a site's issuer.
type SigningKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature = [ed25519.SignatureSize]byte

const (
	successorContext  = "kernwick successor v1\x00"
	retirementContext = "kernwick retirement v1\x00"
	delegationContext = "kernwick delegation v1\x00"
)

func (k *SigningKey) hasSigned(content []byte, signature *Signature) bool {
	return ed25519.Verify(k[:], content, signature[:])
}

// GetSigningKey returns the public half of key.
func GetSigningKey(key ed25519.PrivateKey) SigningKey {
	return SigningKey(key.Public().(ed25519.PublicKey))
}

// Root is one generation of the fleet authority.
type Root struct {
	PublicKey SigningKey
	// Signature is that of the previous root, and zero in the first.
	Signature Signature
}

// Trust lists every root that a fleet has had. It is immutable. The first root identifies the fleet, also once it is retired.
type Trust struct {
	Roots []Root
	// FirstAccepted is the oldest root that is not retired. Retirement is that root's signature of the statement, unless it is 0.
	FirstAccepted Generation
	Retirement    Signature
}

// NewTrust returns the Trust of a fleet that has only its first root.
func NewTrust(firstRoot ed25519.PublicKey) Trust {
	trust := Trust{Roots: make([]Root, 1)}
	copy(trust.Roots[0].PublicKey[:], firstRoot)
	return trust
}

// GetLatest returns the generation that signs new certificates and tokens.
func (t *Trust) GetLatest() Generation { return Generation(max(len(t.Roots), 1) - 1) }

// IsRotating reports whether a former root is still accepted.
func (t *Trust) IsRotating() bool { return t.FirstAccepted < t.GetLatest() }

// GetVersion increases with each rotation and each retirement.
func (t *Trust) GetVersion() int { return int(t.GetLatest()) + int(t.FirstAccepted) }

// AddRoot returns t with next as the successor of its latest root, whose key is latest.
func (t *Trust) AddRoot(latest ed25519.PrivateKey, next SigningKey) Trust {
	extended := *t
	extended.Roots = append(slices.Clone(t.Roots), Root{next, Signature(ed25519.Sign(latest, append([]byte(successorContext), next[:]...)))})
	return extended
}

// RetireFormerRoots returns t with only its latest root accepted, whose key is latest.
func (t *Trust) RetireFormerRoots(latest ed25519.PrivateKey) Trust {
	return Trust{Roots: t.Roots, FirstAccepted: t.GetLatest(), Retirement: Signature(ed25519.Sign(latest, []byte(retirementContext)))}
}

// ErrForeignRoots means that two lists of roots belong to different fleets, or to different rotations of one.
var ErrForeignRoots = errors.New("the roots belong to another fleet, or to another rotation of this one")

// SelectLater returns the later of t, which is valid, and other. It fails unless one continues the other with valid signatures.
func (t *Trust) SelectLater(other *Trust) (*Trust, error) {
	commonCount := min(len(t.Roots), len(other.Roots))
	if commonCount == 0 || !slices.Equal(t.Roots[:commonCount], other.Roots[:commonCount]) {
		return t, ErrForeignRoots
	}
	if other.GetVersion() <= t.GetVersion() {
		return t, nil
	}
	if len(other.Roots) < len(t.Roots) || other.FirstAccepted < t.FirstAccepted || other.GetLatest()-other.FirstAccepted > 1 {
		return t, fmt.Errorf("accepted roots %d to %d cannot follow %d to %d", other.FirstAccepted, other.GetLatest(), t.FirstAccepted, t.GetLatest())
	}
	for index := commonCount; index < len(other.Roots); index++ {
		if root := &other.Roots[index]; !other.Roots[index-1].PublicKey.hasSigned(append([]byte(successorContext), root.PublicKey[:]...), &root.Signature) {
			return t, fmt.Errorf("root %d is not signed by its predecessor", index)
		}
	}
	if other.FirstAccepted > 0 && !other.Roots[other.FirstAccepted].PublicKey.hasSigned([]byte(retirementContext), &other.Retirement) {
		return t, fmt.Errorf("root %d has not signed the retirement of its predecessors", other.FirstAccepted)
	}
	return other, nil
}

// VerifyCertificate checks that an accepted root has signed certificate, or one of delegations if it is a leaf's. It sets certificate.Generation.
func (t *Trust) VerifyCertificate(certificate *Certificate, delegations []Delegation) error {
	content := certificate.appendFields([]byte(signatureContext))
	for i := range delegations {
		if delegation := &delegations[i]; certificate.Role == Leaf && delegation.Site == certificate.Site &&
			delegation.PublicKey.hasSigned(content, &certificate.Signature) && t.VerifyDelegation(delegation) == nil {
			certificate.Generation = delegation.Generation
			return nil
		}
	}
	for index := len(t.Roots) - 1; index >= int(t.FirstAccepted); index-- {
		if t.Roots[index].PublicKey.hasSigned(content, &certificate.Signature) {
			certificate.Generation = Generation(index)
			return nil
		}
	}
	return errForeignCertificate
}

// VerifyDelegation checks that an accepted root has signed delegation.
func (t *Trust) VerifyDelegation(delegation *Delegation) error {
	if generation := delegation.Generation; generation < t.FirstAccepted || int(generation) >= len(t.Roots) ||
		!t.Roots[generation].PublicKey.hasSigned(delegation.appendFields([]byte(delegationContext)), &delegation.Signature) {
		return fmt.Errorf("the issuer of site %s is not signed by this fleet's authority", delegation.Site)
	}
	return nil
}

// Append appends the roots and the retirement.
func (t *Trust) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, len(t.Roots))
	for i := range t.Roots {
		if buffer = append(buffer, t.Roots[i].PublicKey[:]...); i > 0 {
			buffer = append(buffer, t.Roots[i].Signature[:]...)
		}
	}
	if buffer = codec.AppendUint(buffer, t.FirstAccepted); t.FirstAccepted > 0 {
		buffer = append(buffer, t.Retirement[:]...)
	}
	return buffer
}

// ReadTrust parses what Trust.Append wrote. It verifies no signature.
func ReadTrust(reader *codec.Reader) (trust Trust) {
	for index := range reader.Bounded(uint64(MaxGeneration) + 1) {
		var root Root
		if copy(root.PublicKey[:], reader.Fixed(len(root.PublicKey))); index > 0 {
			copy(root.Signature[:], reader.Fixed(len(root.Signature)))
		}
		trust.Roots = append(trust.Roots, root)
	}
	if trust.FirstAccepted = Generation(reader.Bounded(uint64(trust.GetLatest()))); trust.FirstAccepted > 0 {
		copy(trust.Retirement[:], reader.Fixed(len(trust.Retirement)))
	}
	return trust
}

// Delegation is a root's statement that PublicKey may sign the leaves of Site. It ends with that root.
type Delegation struct {
	Site       string
	Generation Generation
	PublicKey  SigningKey
	Signature  Signature
}

// Sign sets Signature with the key of the root d.Generation.
func (d *Delegation) Sign(root ed25519.PrivateKey) {
	d.Signature = Signature(ed25519.Sign(root, d.appendFields([]byte(delegationContext))))
}

func (d *Delegation) appendFields(buffer []byte) []byte {
	return append(codec.AppendUint(codec.AppendBytes(buffer, d.Site), d.Generation), d.PublicKey[:]...)
}

// MaxDelegationCount is the number of roots that can be accepted at once.
const MaxDelegationCount = 2

// AppendDelegations appends a count and each of delegations.
func AppendDelegations(buffer []byte, delegations []Delegation) []byte {
	buffer = codec.AppendUint(buffer, len(delegations))
	for i := range delegations {
		buffer = append(delegations[i].appendFields(buffer), delegations[i].Signature[:]...)
	}
	return buffer
}

// ReadDelegations parses what AppendDelegations wrote. It verifies no signature.
func ReadDelegations(reader *codec.Reader) (delegations []Delegation) {
	for range reader.Bounded(MaxDelegationCount) {
		delegation := Delegation{Site: reader.Text(message.MaxNameLength), Generation: Generation(reader.Bounded(math.MaxUint8))}
		copy(delegation.PublicKey[:], reader.Fixed(len(delegation.PublicKey)))
		copy(delegation.Signature[:], reader.Fixed(len(delegation.Signature)))
		delegations = append(delegations, delegation)
	}
	return delegations
}
