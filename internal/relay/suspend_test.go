package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
)

func TestRecordsThatArriveBetweenTheCallsOfLoadAreIndexed(t *testing.T) {
	f, source := newFixture(t), &feed.Feed{Base: feed.Base{Epoch: 1}}
	appendRecord := func(record feed.Record) {
		record.Position = source.Head() + 1
		f.server.AppendSuspended(remoteSite, &record, source.Append(&record))
	}
	const messageCount = 2 * maxIndexedRecordCount
	for sequence := range uint64(messageCount) {
		appendRecord(newRemoteClosure(sequence+1, testMember))
	}
	f.server.Load(f.now, remoteSite, source, nil)
	if f.server.IsLoaded(remoteSite) {
		t.Fatal("one call has indexed the whole feed")
	}
	// The first message is indexed before its purge, and the last one after it.
	appendRecord(feed.Record{Kind: feed.Expire, Reference: 1})
	appendRecord(feed.Record{Kind: feed.Expire, Reference: messageCount})
	appendRecord(feed.Record{Kind: feed.Purge, Reference: source.Head()})
	appendRecord(feed.Record{Kind: feed.Expire, Reference: 2})
	appendRecord(newRemoteClosure(messageCount+1, testMember))
	f.server.Load(f.now, remoteSite, source, nil)

	header := source.FindRecord(2).Header
	entries := f.server.streams[header.Sender].tail
	if len(entries) != messageCount-1 || entries[0].serial.Sequence != 2 || !entries[0].isExpired || entries[1].isExpired {
		t.Fatalf("the index has %d entries, expected %d of which only sequence 2 has expired", len(entries), messageCount-1)
	}
	f.server.Unload(f.now, remoteSite)
	if f.server.config.Payloads.Store().Find(header.Digest).IsRetained() {
		t.Error("the payload is still retained after Unload")
	}
}
