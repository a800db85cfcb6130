package zones

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestSpacingFollowsTheRobotsThatGetTheWholeState(t *testing.T) {
	listRobots := func(count memberset.Index) (robots memberset.Set) {
		for index := range count {
			robots.Add(index)
		}
		return robots
	}
	pacing := statePacing{wholeReaders: listRobots(1000), stateBytes: 12_500, linkTime: 20 * time.Millisecond, maxSpacing: 500 * time.Millisecond}
	for count, expected := range map[memberset.Index]time.Duration{10: pacing.linkTime, 375: 375 * time.Millisecond, 1000: pacing.maxSpacing} {
		if actual := pacing.computeSpacing(listRobots(count)); actual != expected {
			t.Errorf("the spacing for %d robots is %v, expected %v", count, actual, expected)
		}
	}
}
