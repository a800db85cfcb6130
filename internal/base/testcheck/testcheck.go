// Package testcheck has the assertions and measurements that the tests of every layer share.
package testcheck

import (
	"errors"
	"runtime"
	"testing"
)

// RequireNoError ends the test unless each of errs is nil.
func RequireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// MeasureLiveHeap collects garbage, and returns the bytes of the heap that remain.
func MeasureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
