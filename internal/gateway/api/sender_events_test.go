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
	outcomes, resumeSequence := map[uint64]client.Outcome{}, uint64(firstSequence)
	hasPublishedAll, hasFailedOver := false, false
	for batch, err := range fleet.Client.WatchSender(ctx, orderedSender, firstSequence, "") {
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
