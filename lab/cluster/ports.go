package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"github.com/kernwick/kernwick/lab/emulator"
)

// A killed node must find its port free when it restarts. So ports come from
// below Linux's ephemeral range while those last, in blocks that one cluster owns.
const (
	portsPerBlock       = 128
	firstBlock          = 16384 / portsPerBlock
	firstEphemeralBlock = 32768 / portsPerBlock
	blockCount          = 65536 / portsPerBlock
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// placeOnLoopback returns nodeCount addresses that are free for UDP and TCP, and the locks of their blocks.
// Node processes inherit the locks, so the blocks stay reserved while any of them runs.
func placeOnLoopback(nodeCount int) (placements []emulator.Placement, locks []*os.File, err error) {
	var blocks []int
	for block := firstBlock; block < blockCount; block++ {
		blocks = append(blocks, block)
	}
	rand.Shuffle(firstEphemeralBlock-firstBlock, func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
	for _, block := range blocks {
		lock, err := lockPort(block * portsPerBlock)
		if err != nil {
			continue
		}
		locks = append(locks, lock)
		for offset := 1; offset < portsPerBlock; offset++ {
			if address := netip.AddrPortFrom(loopback, uint16(block*portsPerBlock+offset)); isAddressFree(address) {
				placements = append(placements, emulator.Placement{Address: address})
			}
			if len(placements) == nodeCount {
				return slices.Clip(placements), locks, nil
			}
		}
	}
	closeFiles(locks)
	return nil, nil, fmt.Errorf("the scenario has %d nodes, but only %d loopback ports are free: use --machines", nodeCount, len(placements))
}

// lockPort binds a TCP socket that never listens.
func lockPort(port int) (*os.File, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	syscall.CloseOnExec(descriptor)
	lock := os.NewFile(uintptr(descriptor), "port lock")
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: loopback.As4()}); err != nil {
		closeFiles([]*os.File{lock})
		return nil, err
	}
	return lock, nil
}

func isAddressFree(address netip.AddrPort) bool {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return false
	}
	defer socket.Close()
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
	return err == nil && listener.Close() == nil
}

// closeFiles closes files that were never written, so that no error can matter.
func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}
