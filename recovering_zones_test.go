package kernwick

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
)

func TestUndeclaredZoneAllowsNoMotionDuringARecovery(t *testing.T) {
	zones := Zones{Current: true, ValidFor: time.Hour, askedAt: boottime.Now(), isRecovering: true, open: []string{"a"}}
	if !zones.AllowsMotion("a") || zones.AllowsMotion("a", "z") {
		t.Error("expected motion only in the open zone a")
	}
}
