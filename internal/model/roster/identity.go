package roster

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// MaxTokenCount bounds Roster.Tokens.
const MaxTokenCount = 2048

// Issuer is what the fleet authority has delegated to a site. It is immutable, and has no secret in clear text.
type Issuer struct {
	Trust identity.Trust
	// Delegations has one for each accepted root, the latest first. It is never empty.
	Delegations []identity.Delegation
	// SealedKeys has the private key of the first delegation, encrypted for each gateway of the site.
	SealedKeys []SealedKey
	// Lifetime is that of the certificates which the issuer signs.
	Lifetime time.Duration
	// Classes has, as YAML, the settings of each class that can join.
	Classes string
	// TLSAuthorities has the DER certificates with which a joining device verifies gateways.
	TLSAuthorities string
	// Certificates is sorted by index. It has those of relays and gateways, and renewals that leaves have not presented yet.
	Certificates []IssuedCertificate
}

// SealedKey is a secret that only the gateway at Index can decrypt.
type SealedKey struct {
	Index      memberset.Index
	Ciphertext string
}

// IssuedCertificate is a certificate without the fields that the member at Index has in the roster.
type IssuedCertificate struct {
	Index     memberset.Index
	Validity  identity.Validity
	Signature identity.Signature
}

// DescribeCertificate returns the record of a verified certificate.
func DescribeCertificate(certificate *identity.Certificate) IssuedCertificate {
	return IssuedCertificate{certificate.Index, certificate.GetValidity(), certificate.Signature}
}

// BuildCertificate returns the certificate of the member at index, without a signature.
func (r *Roster) BuildCertificate(index memberset.Index, validity identity.Validity) identity.Certificate {
	member := &r.Members[index]
	return identity.Certificate{
		Name: member.Name, Site: r.Site, Index: index, Role: member.Role, PublicKey: member.PublicKey,
		NotAfter: validity.NotAfter, Generation: validity.Generation,
	}
}

// CollectRemovedNames returns the names that have a removed member in any of rosters.
func CollectRemovedNames(rosters []*Roster) map[string]bool {
	names := map[string]bool{}
	for _, site := range rosters {
		for index := range site.Members {
			if member := &site.Members[index]; member.Removed {
				names[member.Name] = true
			}
		}
	}
	return names
}

// ListDelegations returns nil if r is nil or has no issuer.
func (r *Roster) ListDelegations() []identity.Delegation {
	if r == nil || r.Issuer == nil {
		return nil
	}
	return r.Issuer.Delegations
}

// ListCertificates returns those of the member at index.
func (i *Issuer) ListCertificates(index memberset.Index) []IssuedCertificate {
	compareIndex := func(issued IssuedCertificate, target memberset.Index) int { return cmp.Compare(issued.Index, target) }
	first, _ := slices.BinarySearchFunc(i.Certificates, index, compareIndex)
	end, _ := slices.BinarySearchFunc(i.Certificates, index+1, compareIndex)
	return i.Certificates[first:end]
}

// BuildChain returns the roots, and the certificates that r.Issuer has for the member at index.
func (r *Roster) BuildChain(index memberset.Index) *identity.Chain {
	chain := &identity.Chain{Trust: r.Issuer.Trust}
	if r.GetMember(index) == nil {
		return chain
	}
	for _, issued := range r.Issuer.ListCertificates(index) {
		certificate := r.BuildCertificate(index, issued.Validity)
		certificate.Signature = issued.Signature
		if chain.Certificates = append(chain.Certificates, certificate); certificate.Role == identity.Leaf {
			chain.Delegations = r.Issuer.Delegations[:1]
		}
	}
	return chain
}

// BuildIssuerWithoutRenewals returns what the authority has signed of r.Issuer, which must not be nil.
func (r *Roster) BuildIssuerWithoutRenewals() *Issuer {
	issuer := *r.Issuer
	issuer.Certificates = slices.DeleteFunc(slices.Clone(issuer.Certificates), func(issued IssuedCertificate) bool {
		member := r.GetMember(issued.Index)
		return member == nil || member.Role == identity.Leaf
	})
	return &issuer
}

// ListKeyHolders returns the current gateways that can decrypt the key of r.Issuer.
func (r *Roster) ListKeyHolders() (names []string) {
	for _, sealed := range r.Issuer.SealedKeys {
		if member := r.GetMember(sealed.Index); member != nil && !member.Removed {
			names = append(names, member.Name)
		}
	}
	return names
}

// Append appends the issuer. Exports have this encoding too.
func (i *Issuer) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(identity.AppendDelegations(i.Trust.Append(buffer), i.Delegations), len(i.SealedKeys))
	for _, sealed := range i.SealedKeys {
		buffer = codec.AppendBytes(codec.AppendUint(buffer, sealed.Index), sealed.Ciphertext)
	}
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(buffer, i.Lifetime), i.Classes), i.TLSAuthorities)
	buffer = codec.AppendUint(buffer, len(i.Certificates))
	for _, issued := range i.Certificates {
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, issued.Index), issued.Validity.Generation), issued.Validity.NotAfter)
		buffer = append(buffer, issued.Signature[:]...)
	}
	return buffer
}

// ReadIssuer parses what Issuer.Append wrote. It verifies no signature.
func ReadIssuer(reader *codec.Reader) *Issuer {
	issuer := &Issuer{Trust: identity.ReadTrust(reader), Delegations: identity.ReadDelegations(reader)}
	if len(issuer.Trust.Roots) == 0 || len(issuer.Delegations) == 0 {
		reader.Fail("issuer has no root or no delegation")
	}
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		issuer.SealedKeys = append(issuer.SealedKeys, SealedKey{readIndex(reader), string(reader.Bytes())})
	}
	issuer.Lifetime, issuer.Classes, issuer.TLSAuthorities = readDuration(reader), string(reader.Bytes()), string(reader.Bytes())
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		issued := IssuedCertificate{Index: readIndex(reader), Validity: identity.Validity{Generation: readGeneration(reader), NotAfter: readUnixTime(reader)}}
		copy(issued.Signature[:], reader.Fixed(len(issued.Signature)))
		issuer.Certificates = append(issuer.Certificates, issued)
	}
	return issuer
}

// TokenDigest is the SHA-256 of a token's text.
type TokenDigest [sha256.Size]byte

// Token is the record of an API token or a join token. It has no secret, and is immutable.
type Token struct {
	ID, Name string
	Digest   TokenDigest
	// NotAfter, which is 0 without an expiry, and RecordedAt are in Unix seconds.
	NotAfter, RecordedAt int64
	Actions, Sites       []string
	// Class is set in a join token. It admits MaxUseCount devices, and has admitted Members.
	Class       string
	MaxUseCount int
	Members     []memberset.Index
}

// FindToken returns the index in r.Tokens of the record with digest, or -1.
func (r *Roster) FindToken(digest TokenDigest) int {
	for index := range r.Tokens {
		if r.Tokens[index].Digest == digest {
			return index
		}
	}
	return -1
}

// AppendTokens appends a count and each of tokens. Exports have this encoding too.
func AppendTokens(buffer []byte, tokens []Token) []byte {
	buffer = codec.AppendUint(buffer, len(tokens))
	for i := range tokens {
		token := &tokens[i]
		buffer = append(codec.AppendBytes(codec.AppendBytes(buffer, token.ID), token.Name), token.Digest[:]...)
		buffer = appendNames(appendNames(codec.AppendUint(codec.AppendUint(buffer, token.NotAfter), token.RecordedAt), token.Actions), token.Sites)
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, token.Class), token.MaxUseCount), len(token.Members))
		for _, index := range token.Members {
			buffer = codec.AppendUint(buffer, index)
		}
	}
	return buffer
}

// ReadTokens parses what AppendTokens wrote.
func ReadTokens(reader *codec.Reader) (tokens []Token) {
	for count := reader.Bounded(MaxTokenCount); count > 0 && reader.Err() == nil; count-- {
		token := Token{ID: reader.Text(MaxTokenIDLength), Name: readName(reader)}
		copy(token.Digest[:], reader.Fixed(len(token.Digest)))
		token.NotAfter, token.RecordedAt, token.Actions, token.Sites = readUnixTime(reader), readUnixTime(reader), readNames(reader), readNames(reader)
		token.Class, token.MaxUseCount = readName(reader), int(reader.Bounded(MaxMemberCount))
		for useCount := reader.Count(); useCount > 0 && reader.Err() == nil; useCount-- {
			token.Members = append(token.Members, readIndex(reader))
		}
		tokens = append(tokens, token)
	}
	return tokens
}

func readIndex(reader *codec.Reader) memberset.Index {
	return memberset.Index(reader.Bounded(uint64(memberset.MaxIndex)))
}

func readGeneration(reader *codec.Reader) identity.Generation {
	return identity.Generation(reader.Bounded(uint64(identity.MaxGeneration)))
}

func readUnixTime(reader *codec.Reader) int64 { return int64(reader.Bounded(math.MaxInt64)) }
