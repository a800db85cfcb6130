//go:build unix

// Package testlock reserves ports among the test binaries of this module, which go test runs in parallel.
package testlock

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
)

// The range is below the ephemeral ports, so no socket gets one of its ports by chance.
// It ends below 16384, where the blocks of lab clusters start: the port of a killed lab node looks free.
const firstPort, portCount = 10_000, 6_384

var (
	portOffset    = rand.Int64N(portCount)
	reservedCount atomic.Int64
)

// ReserveAddress returns a loopback address whose port is free for both TCP and UDP.
// No other test gets that port until test ends, also while nothing is bound to it.
func ReserveAddress(test testing.TB) string {
	test.Helper()
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("kernwick-test-ports-%d", os.Getuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		test.Fatal(err)
	}
	for range portCount {
		port := firstPort + (portOffset+reservedCount.Add(1))%portCount
		lock, err := os.OpenFile(filepath.Join(directory, fmt.Sprint(port)), os.O_CREATE|os.O_RDWR, 0o600)
		if err != nil {
			test.Fatal(err)
		}
		address := fmt.Sprintf("127.0.0.1:%d", port)
		if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil && canBind(address) {
			test.Cleanup(func() { _ = lock.Close() })
			return address
		}
		_ = lock.Close()
	}
	test.Fatal("no loopback port is free")
	return ""
}

func canBind(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address)
	return err == nil && socket.Close() == nil
}
