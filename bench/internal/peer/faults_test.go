package peer

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestOverlappingFaultsEndSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		var changes []string
		injector := faultInjector{active: map[int][]*scenario.Fault{}, setFaults: func(_ int, active []*scenario.Fault) error {
			changes = append(changes, fmt.Sprint(time.Since(startedAt), " ", len(active), " ", active[0].Action))
			return nil
		}}
		var group errgroup.Group
		for _, fault := range []scenario.Fault{
			{At: time.Second, For: 2 * time.Second, Action: scenario.ActionPause}, {At: 2 * time.Second, Action: scenario.ActionThrottle},
		} {
			group.Go(func() error {
				return injector.injectFault(t.Context(), &scenario.FaultEvent{Fault: fault, Nodes: []int{5}}, startedAt)
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		if expected := []string{"1s 1 pause", "2s 2 pause", "3s 1 throttle"}; !slices.Equal(changes, expected) {
			t.Errorf("changes = %q, expected %q", changes, expected)
		}
		if records := injector.listRecords(); records[0].Start != time.Second || records[0].End != 3*time.Second || records[1].End != checker.Never {
			t.Errorf("records = %+v, expected a pause from 1 s to 3 s and a throttle without an end", records)
		}
	})
}
