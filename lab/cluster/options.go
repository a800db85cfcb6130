package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/pflag"
)

const (
	defaultBasePort = 7400
)

// Options says where and how a scenario's fleet runs.
type Options struct {
	// Directory receives the cluster's files. It is created if needed. A stopped cluster in it is replaced.
	Directory string
	// Executable is the kernwick binary. The default is the running one.
	Executable string
	// NodesPerProcess, if above 1, packs that many leaves of one site and class into each process.
	NodesPerProcess int
	// GatewayCoreCount, if positive, reserves that many of the allowed cores for the gateways, and the others for the devices.
	GatewayCoreCount int
	Machines         Machines
	// IsDetached lets the nodes outlive the calling process.
	IsDetached bool
	// Resume starts the stopped cluster in Directory again, with its credentials, addresses and data.
	Resume bool
	// StartTimeout bounds the wait for every node to become ready. The default is 2 minutes.
	StartTimeout time.Duration
}

// Machines spreads a fleet over several machines. Each runs the same command
// with its own Index. The zero value is one machine, with free loopback ports.
type Machines struct {
	Index int
	// Addresses lists the host name or IPv4 address of every machine, in the same order on each.
	Addresses []string
	// The first GatewayMachineCount machines run the gateways, and no devices. With zero, gateways run beside their devices.
	GatewayMachineCount int
	// SplitSiteCount is how many of the busiest sites may be split over several machines. Zero means all with gateway machines, and otherwise none.
	SplitSiteCount int
	// The next ClientMachineCount machines run only the load driver. With zero, it runs beside each site's first gateway.
	ClientMachineCount int
	// SpreadGateways puts the gateways of each site on different machines, even if their load fits one.
	SpreadGateways bool
	// SecretFile has the same content on every machine. All credentials are derived from it.
	SecretFile string
	// BasePort is the port of each machine's first node. The default is 7400.
	BasePort int
}

// AddFlags registers the options that `lab up` and `lab run` share.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.Directory, "dir", "", "`directory` for the cluster's credentials, data and logs")
	flags.IntVar(&o.NodesPerProcess, "nodes-per-process", 1, "leaves in each process; above 1, scale tests cost less and prove less")
	flags.IntVar(&o.GatewayCoreCount, "gateway-cores", 0, "`number` of cores that run only gateways, on a machine that also has devices (default: all nodes share all cores)")
	flags.DurationVar(&o.StartTimeout, "start-timeout", DefaultStartTimeout, "longest wait for every node to become ready")
	flags.StringSliceVar(&o.Machines.Addresses, "machines", nil, "host names or IPv4 `addresses` of all machines, in the same order on each")
	flags.IntVar(&o.Machines.Index, "machine-index", 0, "index of this machine in --machines")
	flags.IntVar(&o.Machines.GatewayMachineCount, "gateway-machines", 0, "`number` of machines, first in --machines, that run gateways and no devices")
	flags.IntVar(&o.Machines.SplitSiteCount, "split-sites", 0, "`number` of sites, the busiest, that may span machines (default: all with --gateway-machines, else none)")
	flags.IntVar(&o.Machines.ClientMachineCount, "client-machines", 0, "`number` of machines, next in --machines, that only send the scenario's traffic")
	flags.BoolVar(&o.Machines.SpreadGateways, "spread-gateways", false, "put the gateways of each site on different machines")
	flags.StringVar(&o.Machines.SecretFile, "secret-file", "", "`file` with the same random content on every machine, from which credentials are derived")
	flags.IntVar(&o.Machines.BasePort, "base-port", defaultBasePort, "with --machines, the port of each machine's first node")
}

func (o *Options) validate() error {
	machines := &o.Machines
	switch {
	case o.Directory == "":
		return errors.New("--dir is required")
	case o.NodesPerProcess < 0:
		return fmt.Errorf("--nodes-per-process %d must be positive", o.NodesPerProcess)
	case o.GatewayCoreCount < 0 || o.GatewayCoreCount > 0 && o.GatewayCoreCount >= len(listAllowedCores()):
		return fmt.Errorf("--gateway-cores %d must not be negative, and must leave one of the %d cores that the lab can assign for devices",
			o.GatewayCoreCount, len(listAllowedCores()))
	case machines.Index < 0 || machines.Index >= machines.GetCount():
		return fmt.Errorf("--machine-index %d must be from 0 to %d, an index into --machines", machines.Index, machines.GetCount()-1)
	case min(machines.GatewayMachineCount, machines.ClientMachineCount) < 0 || machines.GatewayMachineCount >= machines.GetCount()-machines.ClientMachineCount:
		return fmt.Errorf("--gateway-machines %d and --client-machines %d must not be negative, and must leave one of the %d machines for devices",
			machines.GatewayMachineCount, machines.ClientMachineCount, machines.GetCount())
	case machines.SplitSiteCount < 0:
		return fmt.Errorf("--split-sites %d must be positive", machines.SplitSiteCount)
	case len(machines.Addresses) > 0 && machines.SecretFile == "":
		return errors.New("--machines needs --secret-file: create one with `head -c 32 /dev/urandom`, and copy it to every machine")
	}
	return nil
}

// GetCount returns the number of machines.
func (m *Machines) GetCount() int { return max(1, len(m.Addresses)) }

func (m *Machines) parseAddresses() ([]netip.Addr, error) {
	addresses := make([]netip.Addr, len(m.Addresses))
	isListed := map[netip.Addr]bool{}
	for index, text := range m.Addresses {
		address, err := resolveAddress(text)
		if err != nil {
			return nil, err
		}
		if index > 0 && address.IsLoopback() != addresses[0].IsLoopback() {
			return nil, fmt.Errorf("--machines entries %q (%s) and %q (%s) must both be loopback addresses, or neither", m.Addresses[0], addresses[0], text, address)
		}
		if isListed[address] {
			return nil, fmt.Errorf("--machines lists %s twice", address)
		}
		addresses[index], isListed[address] = address, true
	}
	return addresses, nil
}

// resolveAddress returns the IPv4 address of a machine. A host's own name often has a loopback address too, which comes last.
func resolveAddress(text string) (netip.Addr, error) {
	addresses, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip4", text)
	if err != nil || addresses[0].Unmap().IsUnspecified() {
		return netip.Addr{}, errors.Join(fmt.Errorf("--machines entry %q must be a host name or an IPv4 address, such as 192.0.2.10", text), err)
	}
	return addresses[max(0, slices.IndexFunc(addresses, func(address netip.Addr) bool { return !address.IsLoopback() }))].Unmap(), nil
}
