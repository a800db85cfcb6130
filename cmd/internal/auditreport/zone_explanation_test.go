package auditreport

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

func TestLossOfHistoryEndsAClearPeriod(t *testing.T) {
	start := &client.AuditEvent{Time: time.Unix(1, 0), Zones: []string{"dock"}, Decision: &client.AuditDecision{Clearance: client.Clearance{Clear: true}}}
	loss := &client.AuditEvent{Time: time.Unix(2, 0), Kind: client.AuditHistoryLost}
	for expected, events := range map[string][]*client.AuditEvent{"the zone was not clear": {start, loss}, "the zone was clear": {start, loss, start}} {
		var output strings.Builder
		if ExplainZone(events, "dock", time.Unix(3, 0)).PrintText(&output); !strings.Contains(output.String(), expected) {
			t.Errorf("the explanation lacks %q:\n%s", expected, &output)
		}
	}
}
