package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestDuplicateLastsWhileACutOffCopyMayHaveAValidState(t *testing.T) {
	const maxStaleness = 20 * time.Second
	c := newZoneCluster(t, roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: maxStaleness, BrakingTime: time.Second}})
	c.runFor(2 * duplicateDetectionTime)
	c.runStarts(zoneQuery, duplicateTimeout, 1, c.registerStart(1))
	c.runStarts(zoneQuery, maxStaleness, 1)
	expectEqual(t, "duplicates within max_staleness", []string{"s00-robot-0"}, c.getHealth().Duplicates)
	c.runStarts(zoneQuery, 4*time.Second, 1)
	expectEqual(t, "duplicate count afterwards", 0, len(c.getHealth().Duplicates))
}
