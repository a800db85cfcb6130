package replication

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestLongCopyWaitsForItsPagesToBeWritten(t *testing.T) {
	f := newCopyFixture(t, 0)
	for sequence := range uint64(4 * maxCopiedRecordCount) {
		header := message.Header{ID: message.ID{Sender: "s00/a", Serial: message.Serial{Epoch: 1, Sequence: sequence + 1}}}
		for key := range 16 {
			header.Attributes = append(header.Attributes, message.Attribute{Key: fmt.Sprint(key), Value: fmt.Sprintf("%0250d", sequence)})
		}
		f.appendRecord(feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(1)}})
	}
	var deadline monotonic.Time
	for range 4 {
		deadline = f.replicator.copyChangedFeeds(1)
	}
	if byteCount := f.replicator.config.Pages.store.BufferedBytes(); byteCount > 2*maxUnwrittenPageBytes || deadline != monotonic.Never {
		t.Errorf("%d bytes wait for the disk and the deadline is %d, expected about %d bytes and none", byteCount, deadline, maxUnwrittenPageBytes)
	}
}
