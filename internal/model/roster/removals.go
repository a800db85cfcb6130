package roster

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Removals is a set of removed members and revoked tokens of one site. It outlasts the history that made them.
type Removals struct {
	Members []RemovedMember `cbor:"1,keyasint,omitempty"`
	Tokens  []RevokedToken  `cbor:"2,keyasint,omitempty"`
}

// RemovedMember identifies one enrollment. Another history can assign the index again, and an operator can enroll
// the key again, so neither identifies it alone.
type RemovedMember struct {
	Index     memberset.Index    `cbor:"1,keyasint"`
	PublicKey identity.PublicKey `cbor:"2,keyasint"`
}

// IsEmpty reports whether the set has no element.
func (r Removals) IsEmpty() bool { return r.Len() == 0 }

// Len returns the number of members and tokens.
func (r Removals) Len() int { return len(r.Members) + len(r.Tokens) }

// Difference returns the elements of r that other lacks.
func (r Removals) Difference(other Removals) Removals {
	return Removals{
		Members: selectMissing(r.Members, other.Members, func(member RemovedMember) RemovedMember { return member }),
		Tokens:  selectMissing(r.Tokens, other.Tokens, func(token RevokedToken) string { return token.ID }),
	}
}

// Union returns the elements of both sets.
func (r Removals) Union(other Removals) Removals {
	added := other.Difference(r)
	return Removals{Members: slices.Concat(r.Members, added.Members), Tokens: slices.Concat(r.Tokens, added.Tokens)}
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

// ListRemovals returns the removed members and the revoked tokens of r.
func (r *Roster) ListRemovals() Removals {
	removals := Removals{Tokens: r.RevokedTokens}
	for i := range r.Members {
		if member := &r.Members[i]; member.Removed && member.Name != "" {
			removals.Members = append(removals.Members, RemovedMember{Index: memberset.Index(i), PublicKey: member.PublicKey})
		}
	}
	return removals
}

// SelectRevived returns those of removals that r would admit: its current members, and tokens that it does not revoke.
func (r *Roster) SelectRevived(removals Removals) Removals {
	revived := Removals{Tokens: removals.Difference(Removals{Tokens: r.RevokedTokens}).Tokens}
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
}
