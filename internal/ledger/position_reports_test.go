package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// submitReports sends the leader count reports, each in a turn of its own, and returns their responses as those arrive.
func (c *testCluster) submitReports(count int) (responses *[]*protocol.Response) {
	responses = new([]*protocol.Response)
	leader, asOf := c.waitForLeader(), c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket
	for range count {
		request := ledgertest.NewReport("feed", ledgertest.GetInitialPositions())
		request.Ticket = asOf
		leader.replica.Submit(leader.getTime(), request, func(response *protocol.Response) { *responses = append(*responses, response) })
		leader.deadline = 0
		c.runStep()
	}
	return responses
}

func TestReportsInQuickSuccessionShareARound(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	responses := c.submitReports(3)
	ledgertest.ExpectEqual(t, "reports that wait", 2, len(c.waitForLeader().replica.leadership.reports.waiting))
	c.runFor(2 * reportSpacing)
	ledgertest.ExpectEqual(t, "responses", 3, len(*responses))
	for _, response := range *responses {
		if response.Err != nil {
			t.Error(response.Err)
		}
	}
}

func TestWaitingReportFailsWhenTheLeaderStepsDown(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	responses := c.submitReports(3)
	c.waitForLeader().replica.stepDown()
	ledgertest.ExpectEqual(t, "responses", 3, len(*responses))
	ledgertest.ExpectError(t, (*responses)[2].Err, protocol.NotLeader, "")
}
