package kernwick

import (
	"fmt"
	"io"

	"github.com/kernwick/kernwick/internal/node/engine"
)

// Membership returns the text that follows membershipMark in the node's cursors.
func (n *Node) Membership() string {
	return fmt.Sprintf("%x", engine.ComputeMembership(&n.daemon.Config().Credentials))
}

// SetSuspendCounter replaces the kernel's count of suspends.
func (n *Node) SetSuspendCounter(counter io.ReaderAt) { n.suspends = newSuspendDetector(counter) }
