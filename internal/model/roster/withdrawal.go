package roster

import (
	"encoding/binary"
	"slices"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// Withdrawal is the revocation of a token, the retirement of roots, or both.
type Withdrawal struct {
	TokenID string `cbor:"1,keyasint,omitempty"`
	// FirstAccepted is the oldest root that is not retired.
	FirstAccepted identity.Generation `cbor:"2,keyasint,omitempty"`
}

// IsEncodedIn reports whether a node that starts with only the encoding of rosters enforces w.
func (w Withdrawal) IsEncodedIn(rosters []*Roster) bool {
	revokesToken := func(site *Roster) bool {
		return slices.ContainsFunc(site.RevokedTokens, func(token RevokedToken) bool { return token.ID == w.TokenID })
	}
	return (w.TokenID == "" || slices.ContainsFunc(rosters, revokesToken)) && FindFirstAccepted(rosters) >= w.FirstAccepted
}

// ComputeRevocationReserve returns the entries and the bytes by which r would grow with a revocation of each token that it has recorded.
func (r *Roster) ComputeRevocationReserve() (count, size int) {
	isRevoked := make(map[string]bool, len(r.RevokedTokens))
	for _, token := range r.RevokedTokens {
		isRevoked[token.ID] = true
	}
	for i := range r.Tokens {
		if id := r.Tokens[i].ID; !isRevoked[id] {
			count, size = count+1, size+1+len(id)+binary.MaxVarintLen64
		}
	}
	return count, size
}

// FindFirstAccepted returns the oldest root that no issuer in rosters has retired. It verifies no signature.
func FindFirstAccepted(rosters []*Roster) (firstAccepted identity.Generation) {
	for _, site := range rosters {
		if site.Issuer != nil {
			firstAccepted = max(firstAccepted, site.Issuer.Trust.FirstAccepted)
		}
	}
	return firstAccepted
}

// SelectLatestTrust returns the latest of known, which is valid, and of those roots in rosters that continue it.
func SelectLatestTrust(known *identity.Trust, rosters []*Roster) *identity.Trust {
	for _, site := range rosters {
		if site.Issuer != nil && site.Issuer.Trust.GetVersion() > known.GetVersion() {
			known, _ = known.SelectLater(&site.Issuer.Trust) // An error leaves known unchanged.
		}
	}
	return known
}
