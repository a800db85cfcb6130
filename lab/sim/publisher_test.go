package sim

import (
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

// One zone loses its only robot, so the ledger rejects the closures of that zone in the midst of each burst.
func TestSenderContinuesInOrderAfterRejections(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse([]byte(`duration: 8s
drain: 10s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, fsync: 2ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB}
sites:
  - {count: 1, zones: 4, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: closures, rate: 20, arrival: burst, burst_size: 5, size: 100B, priority: safety, scope: zone, classes: [robot]}
faults:
  - {at: 1s, for: 3s, action: move, select: {class: robot, count: 1}}
`))
	if err != nil {
		t.Fatal(err)
	}
	result, err := Execute(t.Context(), parsed, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if !result.Passed || result.Unaccepted == 0 || 4*result.Unaccepted > result.Publishes {
		t.Errorf("%d of %d publishes are unaccepted, with the violations %q; expected a few and none", result.Unaccepted, result.Publishes, result.ViolationDetails)
	}
}
