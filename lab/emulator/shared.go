package emulator

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Placement says where a node runs.
type Placement struct {
	// Address is the node's UDP address, which must be IPv4.
	Address netip.AddrPort
	Machine int
}

// SharedOptions holds the settings that all nodes of one machine share.
type SharedOptions struct {
	Seed uint64
	// Machine is the index of this machine.
	Machine int
	// HasPowerLoss makes each Disk record what a power loss would discard.
	HasPowerLoss bool
	// HasClosures makes each robot log what it knows of the zones.
	HasClosures bool
}

// SharedState is a Network in a mapped file, with what the processes of one
// machine report to the lab. It has an entry for each node of every machine.
type SharedState struct {
	Network
	SharedOptions
	// CreatedAt is a reading of ReadClock.
	CreatedAt monotonic.Time
	Statuses  []Status

	routes []route
	// clocks is by machine.
	clocks  []remoteClock
	mapping []byte
}

// Status is the part of a node's shared state that is not about its link.
type Status struct {
	machine  uint32
	routeKey uint64
	// egressUsageSentAt and ingressUsageSentAt identify the last usage notices of a gateway on another machine that were applied.
	egressUsageSentAt, ingressUsageSentAt atomic.Int64
	// socketPID is the process whose Transport is open. It is stale after a kill.
	socketPID atomic.Int32
	// PID is the process that runs the node. It is 0 after an orderly stop, and stale after a kill.
	PID atomic.Int32
	// IsReady is set when the present incarnation first becomes ready.
	IsReady atomic.Bool
	// IsPauseRequested and IsKillRequested replace SIGSTOP and SIGKILL for a node that shares its process.
	IsPauseRequested, IsKillRequested atomic.Bool
	// EmulatorNanoseconds is the time spent in Transport, without its socket calls.
	EmulatorNanoseconds atomic.Int64
	// EmulatorWakeups counts the times that the socket woke the process with nothing for the node itself.
	EmulatorWakeups atomic.Uint64

	counters [counterCount]atomic.Uint64
}

// route maps an address to a node. The file holds them sorted by key.
type route struct {
	key  uint64
	node uint64
}

type sharedHeader struct {
	// fileBytes detects a file that was truncated, or written by a binary with another layout.
	fileBytes                          uint64
	siteCount, nodeCount, machineCount uint64
	createdAt                          monotonic.Time
	options                            SharedOptions
	wan                                scenario.WAN
}

func (h *sharedHeader) computeFileBytes() uint64 {
	const nodeBytes = unsafe.Sizeof(NodeState{}) + unsafe.Sizeof(Status{}) + unsafe.Sizeof(route{})
	return uint64(unsafe.Sizeof(sharedHeader{})) + h.siteCount*uint64(unsafe.Sizeof(SiteState{})) + h.nodeCount*uint64(nodeBytes) +
		h.machineCount*uint64(unsafe.Sizeof(remoteClock{}))
}

// CreateSharedState creates the file at path, which must not exist. placements is indexed as spec.Nodes is.
func CreateSharedState(path string, spec *scenario.Scenario, placements []Placement, options SharedOptions) (*SharedState, error) {
	header := sharedHeader{
		siteCount: uint64(len(spec.Sites)), nodeCount: uint64(len(spec.Nodes)),
		createdAt: ReadClock(), options: options, wan: spec.WAN,
	}
	for _, placement := range placements {
		header.machineCount = max(header.machineCount, uint64(placement.Machine)+1)
	}
	header.fileBytes = header.computeFileBytes()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Writing the zeros allocates the blocks, so that a full disk is an error here and not a SIGBUS later.
	if _, err := file.Write(make([]byte, header.fileBytes)); err != nil {
		return nil, err
	}
	mapping, err := mapFile(file)
	if err != nil {
		return nil, err
	}
	*(*sharedHeader)(unsafe.Pointer(&mapping[0])) = header
	state := newSharedState(mapping)
	state.applyScenario(spec)
	for index, placement := range placements {
		key := computeRouteKey(placement.Address)
		state.Statuses[index].machine, state.Statuses[index].routeKey = uint32(placement.Machine), key
		state.routes[index] = route{key: key, node: uint64(index)}
	}
	state.divideRadios()
	slices.SortFunc(state.routes, func(a, b route) int { return cmp.Compare(a.key, b.key) })
	return state, nil
}

// OpenSharedState maps the file that CreateSharedState created.
func OpenSharedState(path string) (*SharedState, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mapping, err := mapFile(file)
	if err != nil {
		return nil, err
	}
	header, size := (*sharedHeader)(unsafe.Pointer(&mapping[0])), uint64(len(mapping))
	if header.fileBytes != size || max(header.siteCount, header.nodeCount, header.machineCount) > size || header.computeFileBytes() != size {
		return nil, errors.Join(fmt.Errorf("emulator state %q is damaged or was created by another version", path), unix.Munmap(mapping))
	}
	return newSharedState(mapping), nil
}

func mapFile(file *os.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < int64(unsafe.Sizeof(sharedHeader{})) {
		return nil, fmt.Errorf("emulator state %q has only %d bytes", file.Name(), info.Size())
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map emulator state %q: %w", file.Name(), err)
	}
	return mapping, nil
}

func newSharedState(mapping []byte) *SharedState {
	rest := mapping
	header := &takeElements[sharedHeader](&rest, 1)[0]
	state := &SharedState{SharedOptions: header.options, CreatedAt: header.createdAt, mapping: mapping}
	state.WAN = header.wan
	state.Sites = takeElements[SiteState](&rest, header.siteCount)
	state.Nodes = takeElements[NodeState](&rest, header.nodeCount)
	state.Statuses = takeElements[Status](&rest, header.nodeCount)
	state.routes = takeElements[route](&rest, header.nodeCount)
	state.clocks = takeElements[remoteClock](&rest, header.machineCount)
	return state
}

// takeElements views the start of memory as count elements, and removes them from it.
func takeElements[T sharedHeader | SiteState | NodeState | Status | route | remoteClock](memory *[]byte, count uint64) []T {
	first := (*T)(unsafe.Pointer(unsafe.SliceData(*memory)))
	*memory = (*memory)[count*uint64(unsafe.Sizeof(*first)):]
	return unsafe.Slice(first, count)
}

// Close unmaps the file. Nothing that refers to the state may be used afterwards.
func (s *SharedState) Close() error { return unix.Munmap(s.mapping) }

// FindNode returns the index of the node at address.
func (s *SharedState) FindNode(address netip.AddrPort) (index uint32, isKnown bool) {
	position, isKnown := slices.BinarySearchFunc(s.routes, computeRouteKey(address), func(r route, key uint64) int {
		return cmp.Compare(r.key, key)
	})
	if !isKnown {
		return 0, false
	}
	return uint32(s.routes[position].node), true
}

// computeRouteKey returns 0 for an IPv6 address, which no node has.
func computeRouteKey(address netip.AddrPort) uint64 {
	host := address.Addr().Unmap()
	if !host.Is4() {
		return 0
	}
	octets := host.As4()
	return uint64(binary.BigEndian.Uint32(octets[:]))<<16 | uint64(address.Port())
}

func (s *Status) getAddress() netip.AddrPort {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], uint32(s.routeKey>>16))
	return netip.AddrPortFrom(netip.AddrFrom4(octets), uint16(s.routeKey))
}

// isListening reports whether a process has the node's socket, paused or not.
func (s *Status) isListening() bool {
	pid := int(s.socketPID.Load())
	return pid != 0 && unix.Kill(pid, 0) == nil
}
