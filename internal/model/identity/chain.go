package identity

import (
	"cmp"
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// Chain is public: certificates of one node, which may be none, and everything that links them to the fleet's first root.
type Chain struct {
	Trust        Trust
	Delegations  []Delegation
	Certificates []Certificate
}

// Append appends the chain.
func (c *Chain) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(AppendDelegations(c.Trust.Append(buffer), c.Delegations), len(c.Certificates))
	for i := range c.Certificates {
		buffer = c.Certificates[i].Append(buffer)
	}
	return buffer
}

// ReadChain parses what Chain.Append wrote. It verifies no signature.
func ReadChain(reader *codec.Reader) Chain {
	chain := Chain{Trust: ReadTrust(reader), Delegations: ReadDelegations(reader)}
	for range reader.Bounded(MaxDelegationCount) {
		chain.Certificates = append(chain.Certificates, ReadCertificate(reader))
	}
	return chain
}

// Validity is the part of a certificate that a renewal changes, without the signature.
type Validity struct {
	Generation Generation `cbor:"1,keyasint,omitempty"`
	NotAfter   int64      `cbor:"2,keyasint,omitempty"`
}

// IsLaterThan reports whether v has a later root than other, or the same root and a later expiry.
func (v Validity) IsLaterThan(other Validity) bool {
	return cmp.Or(cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.NotAfter, other.NotAfter)) > 0
}

// GetValidity requires a verified certificate.
func (c *Certificate) GetValidity() Validity { return Validity{c.Generation, c.NotAfter} }

// GetTrust returns the roots that the node knows.
func (c *Credentials) GetTrust() *Trust {
	if len(c.Trust.Roots) == 0 {
		return new(NewTrust(c.Authority))
	}
	return &c.Trust
}

// GetChain returns the public part of c.
func (c *Credentials) GetChain() *Chain {
	chain := &Chain{Trust: *c.GetTrust(), Delegations: c.Delegations, Certificates: []Certificate{c.Certificate}}
	if c.Former != nil {
		chain.Certificates = append(chain.Certificates, *c.Former)
	}
	return chain
}

// SelectCertificate returns the certificate with which to answer an initiator whose own is of generation. It may know no later root.
func (c *Credentials) SelectCertificate(generation Generation) *Certificate {
	if c.Former != nil && c.Former.Generation == generation {
		return c.Former
	}
	return &c.Certificate
}

// Renew returns c with whatever is valid and later in offered, or c itself if nothing is. The error is about the first invalid part.
func (c *Credentials) Renew(offered *Chain) (*Credentials, error) {
	known := c.GetTrust()
	trust, firstErr := known.SelectLater(&offered.Trust)
	if firstErr != nil {
		return c, firstErr
	}
	next, isChanged := *c, trust != known
	next.Trust = *trust
	for _, certificate := range offered.Certificates {
		if certificate.Signature == c.Certificate.Signature {
			continue
		}
		err := cmp.Or(trust.VerifyCertificate(&certificate, offered.Delegations), c.Certificate.checkSameMember(&certificate))
		if firstErr = cmp.Or(firstErr, err); err == nil && next.adoptCertificate(&certificate, offered.Delegations) {
			isChanged = true
		}
	}
	if next.Former != nil && next.Former.Generation < trust.FirstAccepted {
		next.Former = nil
	}
	if !isChanged {
		return c, firstErr
	}
	return &next, firstErr
}

// adoptCertificate reports whether the verified certificate has replaced one of c.
func (c *Credentials) adoptCertificate(certificate *Certificate, delegations []Delegation) bool {
	// Only a responder needs a former certificate.
	current, isRelay := c.Certificate, certificate.Role != Leaf
	switch {
	case certificate.GetValidity().IsLaterThan(current.GetValidity()):
		if c.Certificate, c.Delegations = *certificate, delegations; isRelay && current.Generation < certificate.Generation {
			c.Former = &current
		}
	case isRelay && certificate.Generation < current.Generation && (c.Former == nil || certificate.GetValidity().IsLaterThan(c.Former.GetValidity())):
		c.Former = certificate
	default:
		return false
	}
	return true
}

func (c *Certificate) checkSameMember(other *Certificate) error {
	if c.Name != other.Name || c.Site != other.Site || c.Index != other.Index || c.Role != other.Role || c.PublicKey != other.PublicKey {
		return fmt.Errorf("it is for %s, member %d of site %s, and this node is %s, member %d of site %s, or has another key",
			other.Name, other.Index, other.Site, c.Name, c.Index, c.Site)
	}
	return nil
}
