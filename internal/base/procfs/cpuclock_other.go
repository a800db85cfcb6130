//go:build !linux

package procfs

import (
	"errors"
	"time"
)

// ReadProcessCPU needs Linux.
func ReadProcessCPU(int) (time.Duration, error) { return 0, errors.ErrUnsupported }
