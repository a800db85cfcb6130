package run

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
)

// In each case the driver uses 0.2 s, and 4 cores count 2 s as idle in 1 s.
func TestMachineLoadIsTheLargestOfItsLowerBounds(t *testing.T) {
	for _, test := range []struct {
		scheduledCPU, nodeCPU time.Duration
		expectedLoad          float64
	}{
		{time.Second, time.Second / 2, 0.5},
		{3600 * time.Millisecond, 3 * time.Second, 0.9},
		{0, 3 * time.Second, 0.8},
	} {
		last := machineReading{
			CPUTimes:     procfs.CPUTimes{ReadAt: time.Time{}.Add(time.Second), CoreCount: 4, Idle: 2 * time.Second},
			scheduledCPU: test.scheduledCPU, driverCPU: 200 * time.Millisecond,
		}
		if machine := describeLoad([]machineReading{{}, last}, test.nodeCPU); machine.Load != test.expectedLoad || machine.BusyCPU != 4*test.expectedLoad {
			t.Errorf("load is %v and busy time %v for %+v", machine.Load, machine.BusyCPU, test)
		}
	}
}
