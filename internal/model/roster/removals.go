package roster

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Removals is a set of removed members, revoked tokens and uses of join tokens of one site, with its latest roots.
// It outlasts the history that made them.
type Removals struct {
	Members []RemovedMember `cbor:"1,keyasint,omitempty"`
	Tokens  []RevokedToken  `cbor:"2,keyasint,omitempty"`
	Uses    []TokenUses     `cbor:"3,keyasint,omitempty"`
	// Issuer is the encoding of Roster.BuildIssuerWithoutRenewals, or empty. Only one with later roots replaces it.
	Issuer []byte `cbor:"4,keyasint,omitempty"`
}

// TokenUses has indexes of members that a join token has admitted. A later history skips the indexes that it may have lost.
type TokenUses struct {
	Digest  TokenDigest       `cbor:"1,keyasint"`
	Members []memberset.Index `cbor:"2,keyasint"`
}

// RemovedMember identifies one enrollment. Another history can assign the index again, and an operator can enroll
// the key again, so neither identifies it alone.
type RemovedMember struct {
	Index     memberset.Index    `cbor:"1,keyasint"`
	PublicKey identity.PublicKey `cbor:"2,keyasint"`
}

// IsEmpty reports whether the set has no element.
func (r Removals) IsEmpty() bool { return r.Len() == 0 }

// Len returns the number of elements, among which the issuer is one.
func (r Removals) Len() int {
	count := len(r.Members) + len(r.Tokens) + min(len(r.Issuer), 1)
	for _, uses := range r.Uses {
		count += len(uses.Members)
	}
	return count
}

// Difference returns the elements of r that other lacks.
func (r Removals) Difference(other Removals) Removals {
	difference := Removals{
		Members: selectMissing(r.Members, other.Members, func(member RemovedMember) RemovedMember { return member }),
		Tokens:  selectMissing(r.Tokens, other.Tokens, func(token RevokedToken) string { return token.ID }),
	}
	presentUses := map[TokenDigest][]memberset.Index{}
	for _, uses := range other.Uses {
		presentUses[uses.Digest] = append(presentUses[uses.Digest], uses.Members...)
	}
	for _, uses := range r.Uses {
		if missing := selectMissing(uses.Members, presentUses[uses.Digest], func(index memberset.Index) memberset.Index { return index }); len(missing) > 0 {
			difference.Uses = append(difference.Uses, TokenUses{uses.Digest, missing})
		}
	}
	if hasLaterRoots(decodeIssuer(r.Issuer), decodeIssuer(other.Issuer)) {
		difference.Issuer = r.Issuer
	}
	return difference
}

// Union returns the elements of both sets.
func (r Removals) Union(other Removals) Removals {
	added := other.Difference(r)
	if added.Issuer == nil {
		added.Issuer = r.Issuer
	}
	return Removals{
		Members: slices.Concat(r.Members, added.Members), Tokens: slices.Concat(r.Tokens, added.Tokens), Uses: slices.Concat(r.Uses, added.Uses), Issuer: added.Issuer,
	}
}

// decodeIssuer returns nil if encoded is empty or invalid.
func decodeIssuer(encoded []byte) *Issuer {
	reader := codec.NewReader(encoded)
	if issuer := ReadIssuer(&reader); reader.Finish() == nil {
		return issuer
	}
	return nil
}

// hasLaterRoots reports whether the roots of candidate continue those of known. Either may be nil.
func hasLaterRoots(candidate, known *Issuer) bool {
	if candidate == nil || known == nil {
		return candidate != nil
	}
	later, _ := known.Trust.SelectLater(&candidate.Trust)
	return later == &candidate.Trust
}

func selectMissing[T any, Key comparable](candidates, present []T, getKey func(T) Key) (missing []T) {
	isPresent := make(map[Key]bool, len(present))
	for _, element := range present {
		isPresent[getKey(element)] = true
	}
	for _, candidate := range candidates {
		if !isPresent[getKey(candidate)] {
			missing = append(missing, candidate)
		}
	}
	return missing
}

// ListRemovals returns those of r.
func (r *Roster) ListRemovals() Removals {
	removals := Removals{Tokens: r.RevokedTokens, Uses: r.listTokenUses()}
	if r.Issuer != nil {
		removals.Issuer = r.BuildIssuerWithoutRenewals().Append(nil)
	}
	for i := range r.Members {
		if member := &r.Members[i]; member.Removed && member.Name != "" {
			removals.Members = append(removals.Members, RemovedMember{Index: memberset.Index(i), PublicKey: member.PublicKey})
		}
	}
	return removals
}

func (r *Roster) listTokenUses() (uses []TokenUses) {
	for i := range r.Tokens {
		if token := &r.Tokens[i]; len(token.Members) > 0 {
			uses = append(uses, TokenUses{token.Digest, token.Members})
		}
	}
	return uses
}

// SelectRevived returns those of removals that r has undone: its current members, tokens that it does not revoke,
// uses that its join tokens lack, and an issuer with later roots.
func (r *Roster) SelectRevived(removals Removals) Removals {
	missing := removals.Difference(r.ListRemovals())
	revived := Removals{Tokens: missing.Tokens, Issuer: missing.Issuer}
	for _, uses := range missing.Uses {
		if r.FindToken(uses.Digest) >= 0 {
			revived.Uses = append(revived.Uses, uses)
		}
	}
	for _, removed := range removals.Members {
		if member := r.GetMember(removed.Index); member != nil && !member.Removed && member.PublicKey == removed.PublicKey {
			revived.Members = append(revived.Members, removed)
		}
	}
	return revived
}

// ApplyRemovals changes r, which must be a result of CloneNextVersion. It omits the tokens that exceed
// MaxRevokedTokenCount, which the gateways that know them keep refusing.
func (r *Roster) ApplyRemovals(removals Removals) {
	revived := r.SelectRevived(removals)
	for _, removed := range revived.Members {
		r.Members[removed.Index].Removed = true
		r.Voters = slices.DeleteFunc(r.Voters, func(voter Voter) bool { return voter == Voter{Site: r.Site, Index: removed.Index} })
	}
	freeCount := max(MaxRevokedTokenCount-len(r.RevokedTokens), 0)
	r.RevokedTokens = append(r.RevokedTokens, revived.Tokens[:min(len(revived.Tokens), freeCount)]...)
	for _, uses := range revived.Uses {
		r.Tokens = slices.Clone(r.Tokens)
		token := &r.Tokens[r.FindToken(uses.Digest)]
		token.Members = slices.Concat(token.Members, uses.Members)
	}
	if issuer := decodeIssuer(revived.Issuer); issuer != nil {
		// Its indexes are those of another history.
		issuer.SealedKeys = slices.DeleteFunc(issuer.SealedKeys, func(sealed SealedKey) bool {
			member := r.GetMember(sealed.Index)
			return member == nil || member.Role != identity.Gateway
		})
		r.Issuer = issuer
		r.Issuer = r.BuildIssuerWithoutRenewals()
	}
}
