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
	// ConfirmedGatewayCount is the number of gateways that have stored it. A gateway of 0.4.0 asks none, and omits this.
	ConfirmedGatewayCount int `json:"confirmed_gateway_count,omitempty"`
}

// UnconfirmedRevocationError means that a revocation is saved, but that Sites may accept the token until it reaches them.
type UnconfirmedRevocationError struct {
	TokenID string
	// Sites is empty if the gateway that has answered runs 0.4.0, which cannot tell.
	Sites []string
	// Gateways are those of Sites that have not stored the revocation.
	Gateways []string
}

func (e *UnconfirmedRevocationError) Error() string {
	if len(e.Sites) == 0 {
		return fmt.Sprintf("the revocation of the token with ID %s is saved, but the gateway that answers runs 0.4.0 and asks no other gateway; "+
			"repeat it through an upgraded one", e.TokenID)
	}
	unconfirmed := strings.Join(e.Sites, ", ")
	if len(e.Gateways) > 0 {
		unconfirmed += " (gateways " + strings.Join(e.Gateways, ", ") + ")"
	}
	return fmt.Sprintf("the revocation of the token with ID %s is saved, but these sites may still accept it: %s; "+
		"repeat it once their gateways are connected, upgraded and able to write their directories, or are removed, or revoke it through those gateways", e.TokenID, unconfirmed)
}
