package mqttbridge

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// deadline ends the validity of a publication. A broker or a consumer's queue can hold
// one for any time, so the deadline is on the clock that the consumer shares with the bridge.
type deadline struct {
	BootID string `json:"boot_id,omitempty"`
	// ValidUntilMilliseconds is a reading of CLOCK_BOOTTIME during the boot BootID.
	ValidUntilMilliseconds int64 `json:"valid_until_ms"`
}

func newDeadline(bootID string, validUntil monotonic.Time) deadline {
	return deadline{BootID: bootID, ValidUntilMilliseconds: time.Duration(validUntil).Milliseconds()}
}

// readBootID returns the kernel's random ID of this boot, or "" on a system other than Linux.
func readBootID() (string, error) {
	if runtime.GOOS != "linux" {
		return "", nil
	}
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", fmt.Errorf("read the boot ID: %w", err)
	}
	return strings.TrimSpace(string(id)), nil
}
