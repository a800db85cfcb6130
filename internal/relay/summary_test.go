package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

const (
	remoteSite                  = "s01"
	remoteSender message.Sender = "s01/orders"
)

// appendRemote appends record to source, which is the loaded feed from remoteSite.
func (f *fixture) appendRemote(source *feed.Feed, record feed.Record) {
	record.Position = source.Head() + 1
	f.server.Append(f.now, remoteSite, &record, Arrival{}, source.Append(&record))
}

func newRemoteClosure(sequence uint64, targets ...memberset.Index) feed.Record {
	header := message.Header{ID: message.ID{Sender: remoteSender, Serial: message.Serial{Epoch: 1, Sequence: sequence}}, Priority: message.Safety}
	return feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(targets...)}}
}

func TestLoadKeepsWithheldMessagesUntilTheFeedReachesThem(t *testing.T) {
	f := newFixture(t)
	f.receive(wire.Attach{}.Append(nil))
	f.server.SetCurrentAt(f.now)
	first, second := &feed.Feed{Base: feed.Base{Epoch: 1}}, &feed.Feed{Base: feed.Base{Epoch: 1}}
	f.server.Load(f.now, remoteSite, first, nil)
	f.appendRemote(first, newRemoteClosure(1, testMember))
	f.server.Unload(f.now, remoteSite)
	f.server.Load(f.now, remoteSite, second, nil)
	if f.session.GetCurrentAt() != 0 {
		t.Error("the device is current after the load of a feed that does not reach its message")
	}
	f.appendRemote(second, newRemoteClosure(1, testMember))
	f.appendRemote(second, feed.Record{Kind: feed.Expire, Reference: 1})
	if len(f.server.summaries.withheld) > 0 {
		t.Error("the summary is withheld although the feed has passed it")
	}
}

func TestDeviceIsNotCurrentWhileItFetchesASummarizedMessage(t *testing.T) {
	f, source := newFixture(t), &feed.Feed{Base: feed.Base{Epoch: 1}}
	f.receive(wire.Attach{}.Append(nil))
	f.server.Load(f.now, remoteSite, source, nil)
	closure := newRemoteClosure(1, testMember)
	summary := wire.SafetySummary{Key: wire.FeedKey{Origin: remoteSite}, Watermark: wire.Watermark{Epoch: 1, Head: 1}}
	summary.LastSerials.Add(closure.Header.GetID(), closure.Targets)
	f.server.AdoptSummary(f.now, summary)
	f.server.SetCurrentAt(f.now)
	f.appendRemote(source, closure)
	if f.session.GetCurrentAt() != 0 {
		t.Error("the device is current as of a time at which the server knew of the message")
	}
}

func TestSummaryFallsBackToAnEarlierMessageWhenTheLastExpires(t *testing.T) {
	f, source := newFixture(t), &feed.Feed{Base: feed.Base{Epoch: 1}}
	f.server.Load(f.now, remoteSite, source, nil)
	f.appendRemote(source, newRemoteClosure(1, testMember))
	f.appendRemote(source, newRemoteClosure(2, testMember, otherMember))
	f.server.TakeChangedSummaries()
	f.appendRemote(source, feed.Record{Kind: feed.Expire, Reference: 2})
	summary := f.server.TakeChangedSummaries()[0]
	own, other := summary.LastSerials.Find(remoteSender, testMember), summary.LastSerials.Find(remoteSender, otherMember)
	if own.Sequence != 1 || other.Sequence != 0 || summary.Watermark.Head != 3 {
		t.Errorf("summary is %+v, expected only message 1 for member %d at position 3", summary, testMember)
	}
	if f.server.AdoptSummary(f.now, wire.SafetySummary{Key: summary.Key, Watermark: wire.Watermark{Epoch: 1, Head: 2}}) {
		t.Error("the server adopted a summary that is behind its feed")
	}
}
