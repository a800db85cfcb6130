package feed

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Messages expire in any order and are purged in any batches. Every unpurged
// message must stay findable, and the tombstones must name, for each member,
// exactly the last purged message that targeted it.
func TestPurgeKeepsRetainedMessagesAndExactTombstones(t *testing.T) {
	const sender, memberCount = message.Sender("s00/a"), 4
	rapid.Check(t, func(t *rapid.T) {
		var source Feed
		var published, retained []*Record
		expiredAt := map[*Record]Position{}
		appendRecord := func(record Record) *Record {
			record.Position = source.Head() + 1
			source.Append(&record)
			return &record
		}
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				id := message.ID{Sender: sender, Serial: message.Serial{Epoch: 1, Sequence: uint64(len(published) + 1)}}
				targets := memberset.Set{uint64(rapid.IntRange(1, 1<<memberCount-1).Draw(t, "targets"))}
				record := appendRecord(Record{Kind: Publish, Header: NewHeader(&message.Header{ID: id}), Audience: &Audience{Targets: targets}})
				published, retained = append(published, record), append(retained, record)
			},
			"expire": func(t *rapid.T) {
				if len(retained) == 0 {
					t.Skip()
				}
				index := rapid.IntRange(0, len(retained)-1).Draw(t, "index")
				expiredAt[retained[index]] = appendRecord(Record{Kind: Expire, Reference: retained[index].Position}).Position
				retained = append(retained[:index], retained[index+1:]...)
			},
			"purge": func(t *rapid.T) {
				appendRecord(Record{Kind: Purge, Reference: Position(rapid.IntRange(0, int(source.Head())).Draw(t, "through"))})
			},
			"": func(t *rapid.T) {
				reader := codec.NewReader(source.Base.Append(nil))
				base := ReadBase(&reader)
				var lastPurged [memberCount]message.Serial
				for _, record := range published {
					isPurged := expiredAt[record] != 0 && expiredAt[record] <= base.PurgedThrough
					if found := source.FindRecord(record.Position); (found == nil) != isPurged || found != nil && found != record {
						t.Fatalf("position %d: found %v, purged %t", record.Position, found, isPurged)
					}
					for member := range record.Targets.All() {
						if isPurged {
							lastPurged[member] = record.Header.GetSerial()
						}
					}
				}
				for member, expected := range lastPurged {
					if actual := base.FindLastPurged(sender, memberset.Index(member)); actual != expected {
						t.Fatalf("last purged message of member %d is %v, expected %v", member, actual, expected)
					}
				}
				if actual := len(source.GetRecordsAfter(base.PurgedThrough)); actual != int(source.Head()-base.PurgedThrough) {
					t.Fatalf("%d records between positions %d and %d", actual, base.PurgedThrough, source.Head())
				}
			},
		})
	})
}
