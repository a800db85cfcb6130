package main

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/kernwick/kernwick/cmd/internal/auditreport"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func (o operator) explainZone(arguments string) (result auditreport.ZoneExplanation) {
	o.Helper()
	o.requireNoError(json.Unmarshal([]byte(o.runCommand("audit explain s00/z01 --json "+arguments, 0)), &result))
	return result
}

// formatNow returns a time that no event shares.
func formatNow() string {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return auditreport.FormatTime(time.Now())
}

func TestAuditExplainNamesTheRobotsInTheZoneAtTheGivenTime(t *testing.T) {
	const leaving, staying, entering = "s00-robot-0000", "s00-robot-0001", "s00-robot-0002"
	o := connectOperator(t, apitest.StartZoneFleet(t))
	o.closeZone("s00/z01 --holder door --wait 30s", 0)
	beforeMoves := formatNow()
	o.runCommand("members move "+leaving+" --zone z02", 0)
	o.runCommand("members move "+entering+" --zone z01", 0)
	o.runCommand("zones clearance s00/z01 --wait 30s", 0)
	for at, expected := range map[string][2]string{beforeMoves: {leaving, staying}, formatNow(): {staying, entering}} {
		if robots := o.explainZone("--at " + at).Robots; len(robots) != 2 || [2]string{robots[0].Name, robots[1].Name} != expected {
			t.Errorf("the robots at %s are %+v, expected %v", at, robots, expected)
		}
	}
}

func TestAuditExplainShowsAPowerCutDuringAClearPeriod(t *testing.T) {
	o := connectOperator(t, apitest.StartZoneFleet(t))
	o.closeZone("s00/z01 --holder door --wait 30s", 0)
	whileRunning := formatNow()
	o.closeZone("s00/z02 --holder door --wait 30s", 0)
	gateways := []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}
	for _, name := range gateways {
		o.StopNode(name)
	}
	whileDown := formatNow()
	for _, name := range gateways {
		o.StartNode(name)
	}
	o.waitUntilPrinted("audit explain s00/z01 --at "+whileDown, 0, "the ledger may have been down")
	o.runCommand("audit explain s00/z01", 0, "cold start, after an outage")
	if outage := o.explainZone("--at " + whileRunning).Outage; outage != nil {
		t.Errorf("the time before the power cut has the outage %+v", outage)
	}
}

func TestAuditExplainCreditsNoReceiptToARobotThatEntersAndDropsOneThatIsOffSite(t *testing.T) {
	const removed, entering = "s00-robot-0000", "s00-robot-0002"
	o := connectOperator(t, apitest.StartZoneFleet(t))
	o.StopNode(entering)
	o.closeZone("s00/z01 --holder door --wait 30s", 0)
	o.StopNode(removed)
	o.runCommand("members remove "+removed+" --off-site", 0)
	o.runCommand("zones clearance s00/z01 --wait 30s", 0)
	if robots := o.explainZone("--at " + formatNow()).Robots; len(robots) != 1 {
		t.Errorf("the robots are %+v, expected only the one that is not removed", robots)
	}
	o.runCommand("members move "+entering+" --zone z01", 0)
	o.waitUntilPrinted("audit explain s00/z01", 0, "reported in the zone after the decision; then blocked")
}

func TestAuditExplainsAZoneWithoutAQuorum(t *testing.T) {
	o := connectOperator(t, apitest.StartZoneFleet(t))
	o.closeZone("s00/z01 --holder door --wait 30s", 0)
	o.runCommand("audit explain s00/z01 --api "+o.URLs[0], 0)
	o.StopNode("s00-gateway-0001")
	o.StopNode("s00-gateway-0002")
	o.waitUntilPrinted("audit explain s00/z01 --api "+o.URLs[0], exitCodePending, "the zone was clear", "s00-robot-0001")
}
