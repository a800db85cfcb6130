package relayrole

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestNoSightingIsLostBeforeALeaderSettlesIt(t *testing.T) {
	var (
		now     monotonic.Time
		heard   []receipt.Start
		dates   map[receipt.Incarnation]string
		respond func(*protocol.Response)
	)
	r := &registrar{callLedger: func(_ monotonic.Time, _ string, request *protocol.Request, callback func(*protocol.Response)) func() {
		respond, dates = callback, map[receipt.Incarnation]string{}
		for _, period := range request.Operation.(*protocol.StartReport).Periods {
			dates[period.Starts[0].Incarnation] = fmt.Sprint(period.Since)
		}
		return func() {}
	}}
	runPeriod := func(incarnation receipt.Incarnation) {
		now, heard = now.Add(protocol.StartReportInterval), []receipt.Start{{Incarnation: incarnation}}
		r.ReportStarts(now, false, func() (starts []receipt.Start) {
			starts, heard = heard, nil
			return starts
		})
	}
	first, second := protocol.Time{Timeline: 1, Upper: 1}, protocol.Time{Timeline: 1, Upper: 1 << 40}
	runPeriod(1)
	heard = []receipt.Start{{Incarnation: 2}}
	respond(&protocol.Response{Time: first})
	runPeriod(3)
	runPeriod(4)
	respond(&protocol.Response{})
	runPeriod(5)
	expected := map[receipt.Incarnation]string{2: fmt.Sprint(protocol.Time{}), 3: fmt.Sprint(first), 4: fmt.Sprint(first), 5: fmt.Sprint(first.Add(minLedgerTimePerPeriod))}
	if difference := cmp.Diff(expected, dates); difference != "" {
		t.Errorf("report after an unsettled one (-expected +actual):\n%s", difference)
	}
	respond(&protocol.Response{Time: second})
	runPeriod(6)
	if difference := cmp.Diff(map[receipt.Incarnation]string{6: fmt.Sprint(second)}, dates); difference != "" {
		t.Errorf("report after a settled one (-expected +actual):\n%s", difference)
	}
}

func TestUrgentStartIsReportedBeforeThePeriodEnds(t *testing.T) {
	reportCount := 0
	r := &registrar{callLedger: func(_ monotonic.Time, _ string, _ *protocol.Request, respond func(*protocol.Response)) func() {
		reportCount++
		respond(&protocol.Response{Time: protocol.Time{Timeline: 1, Upper: 1}})
		return func() {}
	}}
	now := monotonic.Time(protocol.StartReportInterval)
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
