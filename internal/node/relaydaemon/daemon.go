// Package relaydaemon adds what relays and gateways need to package daemon: their roles, and calls to ledgers.
package relaydaemon

import (
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

// Daemon is a running node of any role. It is safe for concurrent use.
type Daemon struct {
	*daemon.Daemon
	requests requestGate
}

// Start is daemon.Start for a node of any role.
func Start(node *config.Node, options daemon.Options) (*Daemon, error) {
	AddRoles(&options)
	core, err := daemon.Start(node, options)
	if err != nil {
		return nil, err
	}
	return Wrap(core), nil
}

// AddRoles lets a daemon with options run a relay or a gateway.
func AddRoles(options *daemon.Options) {
	options.RelayProvider = relayrole.Provider{}
	options.LoadRelayConfig = config.Load
	options.TuneGatewayRuntime = daemon.TuneGatewayRuntime
	options.LoadRelayFiles = func(core *daemon.Daemon, engineConfig *engine.Config) {
		engineConfig.RelayProvider = relayrole.Provider{Converter: Converter{DataDirectory: core.Config().DataDirectory}}
		daemon.LoadRelayFiles(core, engineConfig)
	}
}

// Wrap adds Call to a daemon that was started with relayrole.Provider. The limit on background requests applies to each result separately.
func Wrap(core *daemon.Daemon) *Daemon {
	return &Daemon{core, requestGate{runTurn: core.RunEngineTurn, backgroundSlots: make(chan struct{}, maxBackgroundContenderCount)}}
}
