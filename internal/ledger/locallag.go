package ledger

import "time"

// SetTimeoutExtension passes this node's lag to consensus.Group.SetTimeoutExtension.
func (r *Replica) SetTimeoutExtension(extension time.Duration) {
	r.group.SetTimeoutExtension(extension)
}
