// Package relay lets a program that embeds a node run it as a relay, which also serves other devices:
//
//	node, err := kernwick.Open("/etc/kernwick/node.yaml", relay.WithRole())
//
// It about doubles the size of a small program, so package kernwick does not include it.
package relay

import (
	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

// WithRole lets [kernwick.Open] start a node of any role. The node's certificate decides which, so a leaf stays a leaf.
// An embedded gateway votes and relays, but serves no HTTP API.
func WithRole() kernwick.Option {
	return func(options *daemon.Options) error {
		relaydaemon.AddRoles(options)
		return nil
	}
}
