package labelselector

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// Each evaluation of a requirement on site allocates, so the allocations count them.
func TestCheckNamesIsLinearInTheRequirementCount(t *testing.T) {
	const pairCount = 500
	selector, err := Parse(strings.Repeat("site,zone=z0,", pairCount) + "site")
	if err != nil {
		t.Fatal(err)
	}
	fleet := []*roster.Roster{{Site: "s00", Zones: []string{"z0"}}}
	if count := testing.AllocsPerRun(1, func() { err = selector.CheckNames(fleet, fleet) }); err != nil || count > 10*pairCount {
		t.Errorf("CheckNames makes %.0f allocations with the error %v, expected at most %d", count, err, 10*pairCount)
	}
}
