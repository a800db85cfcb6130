package link

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// ErrUnsupported means that this machine or user cannot create a packet network.
var ErrUnsupported = errors.New("packet-level links need root (CAP_SYS_ADMIN and CAP_NET_ADMIN), /dev/net/tun, " +
	"iproute2, and Linux 6.15 or later with BBR")

// tcpSettings are the namespace's files in /proc/sys/net/ipv4. README.md lists these and the routes' options with their purpose.
var tcpSettings = map[string]string{
	"tcp_slow_start_after_idle": "0",
	"tcp_thin_linear_timeouts":  "1",
	"tcp_rto_max_ms":            "1000",
	// With tcp_rto_max_ms, the default would close a stalled connection after 15 s.
	"tcp_retries2": "255",
}

const (
	defaultRouteOptions    = "rto_min 5ms congctl bbr"
	lowLatencyRouteOptions = "rto_min 5ms congctl cubic quickack 1"
)

// packetNetwork passes each IP packet between a node and a broker through the lab's link model.
type packetNetwork struct {
	*namespace
	model       *emulator.Network
	shards      []*shard
	brokerCount uint16
	stop        context.CancelFunc
	workers     errgroup.Group
}

// OpenPacketNetwork creates a network namespace with the links of spec, which has one site. It changes nothing outside that namespace.
func OpenPacketNetwork(spec *scenario.Scenario) (Network, error) {
	if len(spec.Nodes) > maxNodeCount {
		return nil, fmt.Errorf("the scenario has %d nodes, expected at most %d", len(spec.Nodes), maxNodeCount)
	}
	created, err := createNamespace()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	model, brokerNode := buildModel(spec)
	n := &packetNetwork{namespace: created, model: model, stop: stop}
	err = n.Enter(func() error {
		for index := range min(maxShardCount, (runtime.NumCPU()+1)/2) {
			descriptor, err := createTUN(index)
			if err != nil {
				return err
			}
			n.shards = append(n.shards, newShard(descriptor, model, brokerNode, rand.New(rand.NewPCG(spec.Seed, uint64(index)))))
		}
		return configureNamespace(len(n.shards))
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnsupported, err), n.Close())
	}
	for _, s := range n.shards {
		n.workers.Go(func() error { return s.forwardPackets(ctx) })
	}
	return n, nil
}

// buildModel puts the brokers on the first gateway's link, with the rate of all gateways together.
func buildModel(spec *scenario.Scenario) (model *emulator.Network, brokerNode uint32) {
	model = emulator.NewNetwork(spec)
	gateways := slices.DeleteFunc(slices.Clone(spec.Nodes), func(node scenario.Node) bool { return !node.IsGateway() })
	model.Nodes[gateways[0].Index].BytesPerSecond *= uint64(len(gateways))
	return model, uint32(gateways[0].Index)
}

func getTUNName(shardIndex int) string { return fmt.Sprint("tun", shardIndex) }

func createTUN(shardIndex int) (descriptor int, err error) {
	request, err := unix.NewIfreq(getTUNName(shardIndex))
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, errors.Join(fmt.Errorf("create %s: %w", request.Name(), err), unix.Close(descriptor))
	}
	return descriptor, nil
}

// configureNamespace must run on the namespace's thread.
func configureNamespace(shardCount int) error {
	for name, value := range tcpSettings {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	var script strings.Builder
	fmt.Fprintf(&script, "link set lo up\naddress add %s/32 dev lo\n", localAddress)
	for index := range shardCount {
		name := getTUNName(index)
		fmt.Fprintf(&script, "link set %s mtu %d txqueuelen %d up\n", name, MTU, tunQueueLength)
		fmt.Fprintf(&script, "route add %s dev %s src %s %s\n", getRoutePrefix(index, false), name, localAddress, defaultRouteOptions)
		fmt.Fprintf(&script, "route add %s dev %s src %s %s\n", getRoutePrefix(index, true), name, localAddress, lowLatencyRouteOptions)
	}
	_, err := runIPScript(script.String())
	return err
}

func runIPScript(script string) ([]byte, error) {
	command := exec.Command("ip", "-json", "-statistics", "-batch", "-")
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return output, nil
}

func (n *packetNetwork) AllocateAddress() (netip.AddrPort, error) {
	n.brokerCount++
	return netip.AddrPortFrom(localAddress, brokerPortBase+n.brokerCount), nil
}

func (n *packetNetwork) FindRoute(node *scenario.Node, broker netip.AddrPort, isLowLatency bool) (string, error) {
	prefix := getRoutePrefix(node.Index%len(n.shards), isLowLatency)
	return netip.AddrPortFrom(getNodeAddress(prefix, node.Index), broker.Port()).String(), nil
}

func (n *packetNetwork) SetFaults(nodeIndex int, active []*scenario.Fault) {
	n.model.Nodes[nodeIndex].Faults.Set(active)
}

func (n *packetNetwork) MeasureLag() (time.Duration, error) {
	var totalLag, packetCount int64
	for _, s := range n.shards {
		totalLag, packetCount = totalLag+s.totalLag.Load(), packetCount+s.deliveryCount.Load()
	}
	return time.Duration(totalLag / max(1, packetCount)), n.Enter(checkInterfaceDrops)
}

// checkInterfaceDrops must run on the namespace's thread.
func checkInterfaceDrops() error {
	output, err := runIPScript("link show\n")
	if err != nil {
		return err
	}
	var interfaces []struct {
		IfName  string
		Stats64 struct{ TX struct{ Dropped uint64 } }
	}
	if err := json.Unmarshal(output, &interfaces); err != nil {
		return fmt.Errorf("decode the output of ip link show: %w", err)
	}
	for _, entry := range interfaces {
		if count := entry.Stats64.TX.Dropped; count > 0 {
			return fmt.Errorf("%s dropped %d packets that the link emulator did not read in time", entry.IfName, count)
		}
	}
	return nil
}

func (n *packetNetwork) Close() error {
	n.stop()
	err := n.workers.Wait()
	for _, s := range n.shards {
		err = errors.Join(err, unix.Close(s.descriptor))
	}
	n.release()
	return err
}
