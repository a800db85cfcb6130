// Package gossip repairs the push tree from what random neighbors tell each other. A Sampler chooses
// the neighbors, their Routes replace a parent that does not work, and their digests reveal missing records.
package gossip

import (
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Link is the part of a link to another relay that gossip uses. Its zero value means no link.
type Link interface {
	comparable
	Peer() *identity.Certificate
	IsResponsive() bool
	Send(class link.Class, parts ...[]byte)
}
