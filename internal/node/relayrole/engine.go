// Package relayrole adds the roles of a relay and a gateway to package engine. Like that, it performs no I/O.
package relayrole

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// Provider implements engine.RelayProvider.
type Provider struct {
	// Converter may be nil.
	Converter router.Converter
}

// Open implements engine.RelayProvider.
func (p Provider) Open(now monotonic.Time, host engine.Host) (engine.RelayRole, error) {
	role, err := openRelayRole(now, host)
	if err != nil {
		return nil, err
	}
	role.router.SetConverter(p.Converter)
	return role, nil
}

// Engine adds a gateway's calls to an engine that has Provider.
type Engine struct{ *engine.Engine }

// NewEngine is engine.New for a node of any role.
func NewEngine(now monotonic.Time, config engine.Config) (Engine, error) {
	if config.RelayProvider == nil {
		config.RelayProvider = Provider{}
	}
	core, err := engine.New(now, config)
	return Engine{core}, err
}

// Call sends request to the leader of the ledger of site until it is answered or
// cancelled. respond runs inside the engine, possibly before Call returns, and must not block.
func (e Engine) Call(now monotonic.Time, site string, request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	if certificate := e.Certificate(); certificate.Role != identity.Gateway {
		respond(&protocol.Response{Err: &protocol.Error{Code: protocol.Invalid, Detail: certificate.Name + " is not a gateway"}})
		return func() {}
	}
	return e.GetRelayRole().(*relayRole).router.Call(now, site, request, respond)
}
