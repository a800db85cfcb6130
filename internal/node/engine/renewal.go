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

// offerRenewal keeps the later roots and the last certificates. Of a leaf's two relays, the one with the older roster must
// displace neither, because the other does not repeat its offer.
func (e *Engine) offerRenewal(chain *identity.Chain) {
	merged := *chain
	if waiting := e.offeredChain; waiting != nil {
		if len(chain.Certificates) == 0 {
			merged.Certificates, merged.Delegations = waiting.Certificates, waiting.Delegations
		}
		if waiting.Trust.GetVersion() > chain.Trust.GetVersion() {
			merged.Trust = waiting.Trust
		}
	}
	e.offeredChain = &merged
}

func (e *Engine) listDelegations(site string) []identity.Delegation {
	return e.GetRoster(site).ListDelegations()
}
