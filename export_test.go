package kernwick

import "io"

// SetSuspendCounter replaces the kernel's count of suspends.
func (n *Node) SetSuspendCounter(counter io.ReaderAt) { n.suspends = newSuspendDetector(counter) }
