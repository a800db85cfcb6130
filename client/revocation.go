package client

import (
	"fmt"
	"strings"
)

// Revocation is the answer to the revocation of a token.
type Revocation struct {
	// UnconfirmedSites may still accept the token.
	UnconfirmedSites []string `json:"unconfirmed_sites,omitempty"`
	// UnconfirmedGateways have not stored the revocation. Those of sites outside the caller's token are omitted.
	UnconfirmedGateways []string `json:"unconfirmed_gateways,omitempty"`
}

// UnconfirmedRevocationError means that a revocation is saved, but that Sites may accept the token until it reaches them.
type UnconfirmedRevocationError struct {
	TokenID string
	Sites   []string
	// Gateways are those of Sites that have not stored the revocation.
	Gateways []string
}

func (e *UnconfirmedRevocationError) Error() string {
	unconfirmed := strings.Join(e.Sites, ", ")
	if len(e.Gateways) > 0 {
		unconfirmed += " (gateways " + strings.Join(e.Gateways, ", ") + ")"
	}
	return fmt.Sprintf("the revocation of the token with ID %s is saved, but these sites may still accept it: %s; "+
		"repeat it once their gateways are connected, have free disk space or are removed, or revoke it through those gateways", e.TokenID, unconfirmed)
}
