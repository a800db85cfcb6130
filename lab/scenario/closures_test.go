package scenario

import (
	"strings"
	"testing"
)

const closureText = `duration: 10s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {zones: 2, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: doors, operation: close_zone, hold: 1s, rate: 2, arrival: uniform}
`

func TestClosuresArePlannedApartFromPublishes(t *testing.T) {
	parsed := mustParse(t, closureText)
	plan := parsed.BuildPlan()
	if len(plan.Closures) != 20 || len(plan.Publishes) != 0 || plan.Closures[0].Zone == AnyZone || parsed.BuildPayload(&plan.Closures[0]) != nil {
		t.Errorf("plan is %+v, expected 20 closures of zones without a payload", plan)
	}
}

func TestImpossibleClosuresNameTheirLineAndKey(t *testing.T) {
	for expected, replacement := range map[string][2]string{
		"line 8: size":           {"hold: 1s", "size: 17KiB"},
		"line 8: priority":       {"hold: 1s", "priority: bulk"},
		"line 8: scope":          {"hold: 1s", "scope: fleet"},
		"line 8: hold":           {"operation: close_zone", "size: 1KiB, scope: zone"},
		"line 4: braking_time":   {", braking_time: 1s", ""},
		"line 3: stop_guarantee": {"16MiB", "16MiB, stop_guarantee: {max_staleness: 2s, braking_time: 1s}"},
	} {
		if _, err := Parse([]byte(strings.Replace(closureText, replacement[0], replacement[1], 1))); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error is %v, expected the prefix %q", err, expected)
		}
	}
}
