package fsm

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The leader evaluates only what is invalidated, so a report must change nothing else.
func TestReportInvalidatesEachClearanceThatItChangesAndARenewalNone(t *testing.T) {
	f, _ := newLapsingFixture(t)
	zones, random := []string{"z0", "z1"}, rand.New(rand.NewPCG(1, 1))
	for _, zone := range zones {
		request := &protocol.Request{Caller: "door", Operation: &protocol.CloseZone{Zone: zone, Holder: "door"}}
		if err := f.stampAndApply(&Command{Request: request, Capacity: f.ComputeCapacity(&f.limits, message.Safety)}).Err; err != nil {
			t.Fatal(err)
		}
	}
	describeZone := func(zone string) string {
		clearance, _ := f.ReadZoneClearance(zone, protocol.LevelDelivered, monotonic.Time(f.elapsed), ledgertime.Upper(f.elapsed), nil)
		return fmt.Sprintf("%+v", clearance)
	}
	unchangedCount := 0
	for step := range 3000 {
		f.advanceTime(time.Duration(random.IntN(300)) * time.Millisecond)
		name := fmt.Sprintf("s00-robot-%d", random.IntN(4))
		if random.IntN(30) == 0 {
			f.mustSubmit(&protocol.Request{Operation: &protocol.Immobilize{Name: name, Reason: "repair", Duration: time.Hour}})
		}
		listed := [][]string{{"z0"}, {"z0"}, {"z1"}, {"z1"}, zones, zones, zones, nil}[random.IntN(8)]
		ttl := []time.Duration{500 * time.Millisecond, 2 * time.Second, 0, 0, 0, 0, 0, 0}[random.IntN(8)]
		before, version := []string{describeZone("z0"), describeZone("z1")}, f.GetClearanceVersion()
		f.mustSubmit(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{name: listed}, TTL: ttl}})
		for i, zone := range zones {
			if !f.HasClearanceChanged(zone, version) {
				unchangedCount++
				ledgertest.ExpectEqual(t, fmt.Sprintf("step %d: %s, which is not invalidated,", step, zone), before[i], describeZone(zone))
			}
		}
		var lapsed []string
		for index := range f.SelectRobots().All() {
			if f.FindPositionCause(index, ledgertime.Upper(f.elapsed)) != "" {
				lapsed = append(lapsed, f.Own.GetRoster().Members[index].Name)
			}
		}
		ledgertest.ExpectEqual(t, fmt.Sprintf("step %d: lapsed robots", step), lapsed, f.ListLapsedRobots(ledgertime.Upper(f.elapsed)))
	}
	if unchangedCount < 1000 {
		t.Errorf("reports left %d clearances valid, expected at least 1000", unchangedCount)
	}
}
