package api_test

import (
	"context"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestSenderStreamReportsEveryOutcomeThroughAFailover(t *testing.T) {
	const firstSequence, earlierCount, totalCount = 11, 600, 900
	fleet := apitest.StartFleet(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*apitest.Timeout)
	defer cancel()
	site, err := fleet.Client.GetSite(ctx, "s00")
	if err != nil {
		t.Fatal(err)
	}
	publisher := fleet.Client.NewPublisher(orderedSender, 0)
	requireSequences(t, submitNumbered(ctx, publisher, 1, earlierCount), 1, earlierCount)
	ticket, err := fleet.Client.GetTicket(ctx, "s00")
	requireNoError(t, err)
	outcomes, resumeSequence := map[uint64]client.Outcome{}, uint64(firstSequence)
	hasPublishedAll, hasFailedOver := false, false
	for batch, err := range fleet.Client.ResumeSender(ctx, orderedSender, firstSequence, ticket, "") {
		if err != nil {
			t.Fatal(err)
		}
		for _, status := range batch.Messages {
			outcomes[status.Sequence] = status.Outcome
			if status.Sequence < resumeSequence {
				t.Fatalf("sequence %d is reported after the resume sequence %d", status.Sequence, resumeSequence)
			}
		}
		for ; resumeSequence < batch.ResumeSequence; resumeSequence++ {
			checkEqual(t, "outcome before the resume sequence", outcomes[resumeSequence], client.OutcomeComplete)
		}
		switch {
		case resumeSequence > totalCount:
			return
		case resumeSequence > earlierCount && !hasPublishedAll:
			fleet.StopNode("s00-robot-0000")
			requireSequences(t, submitNumbered(ctx, publisher, earlierCount+1, totalCount), earlierCount+1, totalCount)
			hasPublishedAll = true
		case outcomes[totalCount] == client.OutcomePending && !hasFailedOver:
			fleet.StopNode(site.Leader)
			fleet.StartNode("s00-robot-0000")
			hasFailedOver = true
		}
	}
	t.Fatal("the stream has ended")
}

func TestSenderStreamWithoutAValidTicketStartsOver(t *testing.T) {
	fleet, gateway := startFleet(t)
	requireSequences(t, submitNumbered(t.Context(), fleet.Client.NewPublisher(orderedSender, 0), 1, 3), 1, 3)
	for _, resumeToken := range []string{"", "6a1b0000.3", gateway.getTicket("s01")} {
		for batch, err := range fleet.Client.ResumeSender(t.Context(), orderedSender, 3, resumeToken, "") {
			requireNoError(t, err)
			checkEqual(t, "rewound", batch.Rewound, true)
			checkEqual(t, "first sequence", batch.Messages[0].Sequence, 1)
			break
		}
	}
}
