package messages

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestEstimateOfAPageCountsDistinctAttributes(t *testing.T) {
	const messageCount, valueBytes = 100, 250
	var messages []*archivedMessage
	for i := range messageCount {
		description := &feed.Description{Attributes: []message.Attribute{{Key: "key", Value: fmt.Sprintf("%0*d", valueBytes, i)}}}
		messages = append(messages, &archivedMessage{header: feed.Header{Description: description}, route: &route{}})
	}
	// A decoded page keeps its encoding too.
	if estimate := (ArchiveFormat{}).EstimateMemory(messages); estimate < 2*messageCount*valueBytes {
		t.Errorf("the estimate is %d bytes, less than two copies of the %d bytes of attributes", estimate, messageCount*valueBytes)
	}
}
