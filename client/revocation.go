package client

import (
	"fmt"
	"strings"
)

// Revocation is the answer to the revocation of a token.
type Revocation struct {
	// UnconfirmedSites may still accept the token.
	UnconfirmedSites []string `json:"unconfirmed_sites,omitempty"`
}

// UnconfirmedRevocationError means that a revocation is saved, but that Sites may accept the token until it reaches them.
type UnconfirmedRevocationError struct {
	TokenID string
	Sites   []string
}

func (e *UnconfirmedRevocationError) Error() string {
	return fmt.Sprintf("the revocation of the token with ID %s is saved, but these sites may still accept it: %s; repeat it, or revoke it through their gateways",
		e.TokenID, strings.Join(e.Sites, ", "))
}
