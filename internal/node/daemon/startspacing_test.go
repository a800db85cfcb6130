package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestStartDelayEndsWhenEarlierGrantsHaveLapsed(t *testing.T) {
	directory, startedAt := t.TempDir(), time.Unix(1_700_000_000, 0)
	if delay := getStartDelay(directory, startedAt); delay != 0 {
		t.Errorf("the delay of an empty directory is %v", delay)
	}
	if err := os.WriteFile(filepath.Join(directory, engine.OwnerFileName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	recordStart(directory, startedAt)
	for elapsed, expected := range map[time.Duration]time.Duration{
		-time.Hour: credit.ReclaimDelay, time.Second: credit.ReclaimDelay - time.Second, credit.ReclaimDelay: 0, time.Hour: 0,
	} {
		if delay := getStartDelay(directory, startedAt.Add(elapsed)); delay != expected {
			t.Errorf("the delay after %v is %v, expected %v", elapsed, delay, expected)
		}
	}
}
