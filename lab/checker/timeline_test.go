package checker

import (
	"slices"
	"testing"
)

func TestMergedAndWidenedTimelineKeepsRecoveries(t *testing.T) {
	var merged Timeline
	merged.Merge(&Timeline{Recoveries: []Recovery{{Site: 1, Outage: Interval{2 * second, 4 * second}, Resume: Interval{7 * second, Never}}}})
	expected := []Recovery{{Site: 1, Outage: Interval{second, 5 * second}, Resume: Interval{6 * second, Never}}}
	if widened := merged.Widen(second); !slices.Equal(widened.Recoveries, expected) {
		t.Errorf("the recoveries are %+v, expected %+v", widened.Recoveries, expected)
	}
}
