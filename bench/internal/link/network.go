// Package link emulates the links between devices and a broker, for TCP.
package link

import (
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// Network connects the nodes of a scenario to brokers.
type Network interface {
	// Enter calls action. The sockets and processes that action creates on its own goroutine are in the network.
	Enter(action func() error) error
	// AllocateAddress returns an address for a broker. A client that dials it has no emulated link.
	AllocateAddress() (netip.AddrPort, error)
	// FindRoute returns the address through which node reaches broker. isLowLatency selects the TCP settings for closures.
	FindRoute(node *scenario.Node, broker netip.AddrPort, isLowLatency bool) (string, error)
	// SetFaults replaces the active faults of a node's link.
	SetFaults(nodeIndex int, active []*scenario.Fault)
	// MeasureLag returns the mean time by which packets were delivered late, or an error if the emulator itself lost any.
	MeasureLag() (time.Duration, error)
	// Close must follow the exit of the network's processes.
	Close() error
}
