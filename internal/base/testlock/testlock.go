//go:build unix

// Package testlock keeps the test binaries of this module, which go test runs in
// parallel, from starving each other. A fleet of real processes has deadlines,
// and misses them while other tests saturate the processors or the disk.
package testlock

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// RunShared runs tests that use much CPU or disk time, while no large fleet is running.
func RunShared(m *testing.M) { runWithLock(m, syscall.LOCK_SH) }

// runWithLock takes the lock before m.Run starts the test timeout.
func runWithLock(m *testing.M, mode int) {
	file, err := os.OpenFile(filepath.Join(os.TempDir(), fmt.Sprintf("kernwick-tests-%d.lock", os.Getuid())), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		panic(err)
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), mode); err != nil {
		panic(err)
	}
	m.Run()
}
