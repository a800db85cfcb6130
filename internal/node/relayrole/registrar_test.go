package relayrole

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestNoSightingIsLostBeforeALeaderSettlesIt(t *testing.T) {
	var (
		now     monotonic.Time
		heard   []receipt.Start
		dates   map[receipt.Incarnation]string
		respond func(*ledger.Response)
	)
	r := &registrar{callLedger: func(_ monotonic.Time, _ string, request *ledger.Request, callback func(*ledger.Response)) func() {
		respond, dates = callback, map[receipt.Incarnation]string{}
		for _, period := range request.Operation.(*ledger.StartReport).Periods {
			dates[period.Starts[0].Incarnation] = fmt.Sprint(period.Since)
		}
		return func() {}
	}}
	runPeriod := func(incarnation receipt.Incarnation) {
		now, heard = now.Add(ledger.StartReportInterval), []receipt.Start{{Incarnation: incarnation}}
		r.ReportStarts(now, false, func() (starts []receipt.Start) {
			starts, heard = heard, nil
			return starts
		})
	}
	first, second := ledger.Time{Timeline: 1, Upper: 1}, ledger.Time{Timeline: 1, Upper: 1 << 40}
	runPeriod(1)
	heard = []receipt.Start{{Incarnation: 2}}
	respond(&ledger.Response{Time: first})
	runPeriod(3)
	runPeriod(4)
	respond(&ledger.Response{})
	runPeriod(5)
	expected := map[receipt.Incarnation]string{2: fmt.Sprint(ledger.Time{}), 3: fmt.Sprint(first), 4: fmt.Sprint(first), 5: fmt.Sprint(first.Add(minLedgerTimePerPeriod))}
	if difference := cmp.Diff(expected, dates); difference != "" {
		t.Errorf("report after an unsettled one (-expected +actual):\n%s", difference)
	}
	respond(&ledger.Response{Time: second})
	runPeriod(6)
	if difference := cmp.Diff(map[receipt.Incarnation]string{6: fmt.Sprint(second)}, dates); difference != "" {
		t.Errorf("report after a settled one (-expected +actual):\n%s", difference)
	}
}

func TestUrgentStartIsReportedBeforeThePeriodEnds(t *testing.T) {
	reportCount := 0
	r := &registrar{callLedger: func(_ monotonic.Time, _ string, _ *ledger.Request, respond func(*ledger.Response)) func() {
		reportCount++
		respond(&ledger.Response{Time: ledger.Time{Timeline: 1, Upper: 1}})
		return func() {}
	}}
	now := monotonic.Time(ledger.StartReportInterval)
	for i, step := range []struct {
		isUrgent      bool
		expectedCount int
	}{{false, 1}, {false, 1}, {true, 2}, {false, 2}} {
		r.ReportStarts(now+monotonic.Time(i), step.isUrgent, func() []receipt.Start { return nil })
		if reportCount != step.expectedCount {
			t.Fatalf("step %d: %d reports, expected %d", i, reportCount, step.expectedCount)
		}
	}
}
