package run

import (
	"context"
	"errors"
	"os"
	"time"
)

// measureLongestSync overwrites and syncs one block in directory until ctx ends. All nodes
// of a machine share its disk, so a stall of that disk delays them all, like no real fault.
func (m *stallMeter) measureLongestSync(ctx context.Context, readTime func() time.Duration, directory string) (longest time.Duration, err error) {
	file, err := os.CreateTemp(directory, "disk-probe")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	for block := make([]byte, 4096); ctx.Err() == nil; sleepWithContext(ctx, diskProbeInterval) {
		startedAt := readTime()
		if _, err := file.WriteAt(block, 0); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		endedAt := readTime()
		longest = max(longest, endedAt-startedAt)
		m.addStall(startedAt+usualSyncTime, endedAt)
	}
	return longest, nil
}
