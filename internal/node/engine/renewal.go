package engine

import (
	"github.com/kernwick/kernwick/internal/model/identity"
)

// TakeRenewal returns the last chain that a relay or a roster has offered since the previous call, or nil. It is not verified.
// The driver stores what it accepts of it, and then calls RenewCredentials.
func (e *Engine) TakeRenewal() (offered *identity.Chain) {
	offered, e.offeredChain = e.offeredChain, nil
	return offered
}

// RenewCredentials replaces the node's credentials with a result of their Renew.
func (e *Engine) RenewCredentials(credentials *identity.Credentials) {
	e.endpoint.RenewCredentials(credentials)
}

func (e *Engine) offerRenewal(chain *identity.Chain) {
	// Of a leaf's two relays, the one with the older roster must not displace the other's certificate.
	if waiting := e.offeredChain; waiting == nil || len(chain.Certificates) > 0 || chain.Trust.GetVersion() > waiting.Trust.GetVersion() {
		e.offeredChain = chain
	}
}

func (e *Engine) listDelegations(site string) []identity.Delegation {
	return e.GetRoster(site).ListDelegations()
}
