package procfs

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// readFile returns the content of /proc/NAME, which is empty if the file cannot be read.
func readFile(name string) string {
	content, _ := os.ReadFile("/proc/" + name)
	return string(content)
}

func readFields(name string) []string { return strings.Fields(readFile(name)) }

// parseField returns 0 for an index that is out of range, and for a field that is not a number.
func parseField(fields []string, index int) (value uint64) {
	if index >= 0 && index < len(fields) {
		value, _ = strconv.ParseUint(fields[index], 10, 64)
	}
	return value
}

func parseTicks(fields []string, index int) time.Duration {
	return time.Duration(parseField(fields, index)) * tickDuration
}

// findBytes converts the kibibytes that follow key, or returns 0 if key is absent.
func findBytes(fields []string, key string) uint64 {
	if index := slices.Index(fields, key); index >= 0 {
		return parseField(fields, index+1) << 10
	}
	return 0
}
