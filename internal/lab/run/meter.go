package run

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/lab/report"
)

// tickDuration is the unit of the times in /proc.
const tickDuration = 10 * time.Millisecond

// machineReading has the kernel's counters of this machine at one instant. One that /proc lacks is zero.
type machineReading struct {
	// The ticks are summed over all cores.
	busyTicks, stealTicks, ioWaitTicks, totalTicks uint64
	driverCPU                                      time.Duration
	droppedDatagrams, availableBytes               uint64
}

func readMachine() (reading machineReading) {
	var user, nice, system, idle, irq, softIRQ uint64
	_, _ = fmt.Sscanf(readProcFile("stat"), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &reading.ioWaitTicks, &irq, &softIRQ, &reading.stealTicks)
	reading.busyTicks = user + nice + system + irq + softIRQ
	reading.totalTicks = reading.busyTicks + idle + reading.ioWaitTicks + reading.stealTicks

	reading.driverCPU = ReadOwnCPU()
	fields := strings.Fields(readProcFile("meminfo"))
	reading.availableBytes = parseField(fields, slices.Index(fields, "MemAvailable:")+1) << 10

	// A line of names precedes the line of their values, and both start with the protocol.
	_, udp, _ := strings.Cut(readProcFile("net/snmp"), "Udp:")
	names, values, _ := strings.Cut(udp, "Udp:")
	reading.droppedDatagrams = parseField(strings.Fields(values), slices.Index(strings.Fields(names), "RcvbufErrors"))
	return reading
}

// ReadOwnCPU returns the user and system time of this process, or 0 without /proc.
func ReadOwnCPU() time.Duration {
	const userTimeField, systemTimeField = 11, 12 // They count from the field after the command's name.
	process := readProcFile("self/stat")
	fields := strings.Fields(process[strings.LastIndex(process, ")")+1:])
	return time.Duration(parseField(fields, userTimeField)+parseField(fields, systemTimeField)) * tickDuration
}

func readProcFile(name string) string {
	content, _ := os.ReadFile("/proc/" + name)
	return string(content)
}

func parseField(fields []string, index int) (value uint64) {
	if index >= 0 && index < len(fields) {
		value, _ = strconv.ParseUint(fields[index], 10, 64)
	}
	return value
}

// describeLoad summarizes readings, which are one second apart.
func describeLoad(readings []machineReading) report.Machine {
	first, last := readings[0], readings[len(readings)-1]
	getShare := func(ticks uint64) float64 {
		return math.Round(1000*float64(ticks)/float64(max(1, last.totalTicks-first.totalTicks))) / 1000
	}
	machine := report.Machine{
		CoreCount: runtime.NumCPU(), Load: getShare(last.busyTicks - first.busyTicks), Steal: getShare(last.stealTicks - first.stealTicks),
		IOWait:           getShare(max(last.ioWaitTicks, first.ioWaitTicks) - first.ioWaitTicks), // The kernel's count can decrease.
		DriverCPU:        (last.driverCPU - first.driverCPU).Seconds(),
		DroppedDatagrams: last.droppedDatagrams - first.droppedDatagrams, MinAvailableBytes: first.availableBytes,
	}
	for index, reading := range readings[1:] {
		previous := readings[index]
		machine.LoadPercent = append(machine.LoadPercent, int(100*(reading.busyTicks-previous.busyTicks)/max(1, reading.totalTicks-previous.totalTicks)))
		machine.MinAvailableBytes = min(machine.MinAvailableBytes, reading.availableBytes)
	}
	return machine
}
