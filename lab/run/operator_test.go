package run

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

const recoveryScenario = `duration: 12s
drain: 60s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms}
sites:
  - {count: 1, zones: 2, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: closures, senders: 2, rate: 5, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
faults:
  - {at: 1s, for: 1s, action: kill, select: {class: gateway}}
  - {at: 1500ms, for: 500ms, action: wipe, select: {class: gateway, count: 1}}
expect: {pending_after_drain: 0}
`

func TestOperatorRecoversAndResumesASiteThatLostADiskInAnOutage(t *testing.T) {
	t.Parallel()
	_, options := prepareRun(t)
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(recoveryScenario), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	recorded, err := Record(t.Context(), loaded, options, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if recoveries := recorded.Timeline.Recoveries; len(recoveries) != 1 || recoveries[0].Resume.End == checker.Never {
		t.Fatalf("the recoveries are %+v, expected one that was resumed", recoveries)
	}
	result, err := recorded.Check(loaded)
	if err != nil {
		t.Fatal(err)
	}
	expectCorrectRun(t, result)
}
