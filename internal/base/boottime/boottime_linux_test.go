package boottime

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestNowReadsTheKernelClockThatCountsSuspend(t *testing.T) {
	readKernelClock := func() int64 {
		var reading unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
			t.Fatal(err)
		}
		return reading.Nano()
	}
	if clockID != unix.CLOCK_BOOTTIME {
		t.Errorf("clockID is %d, expected %d", clockID, unix.CLOCK_BOOTTIME)
	}
	before, now, after := readKernelClock(), int64(Now()), readKernelClock()
	if now < before || now > after {
		t.Errorf("Now returned %d, expected %d to %d", now, before, after)
	}
}
