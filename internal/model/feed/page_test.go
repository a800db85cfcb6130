package feed

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// memoryPages implements paging.Store.
type memoryPages map[paging.ID][]byte

func (p memoryPages) PutPage(data []byte) paging.ID {
	digest := message.ComputeDigest(data)
	p[paging.ID(digest[:])] = bytes.Clone(data)
	return paging.ID(digest[:])
}

func (p memoryPages) GetPage(id paging.ID) ([]byte, error) {
	if p[id] == nil {
		return nil, fs.ErrNotExist
	}
	return p[id], nil
}

func (memoryPages) PrefetchPage(paging.ID) {}

func newPublishRecord(sender message.Sender, sequence uint64, targets memberset.Set) Record {
	header := message.Header{
		ID: message.ID{Sender: sender, Serial: message.Serial{Epoch: 7, Sequence: sequence}}, Priority: message.Normal, MinFormat: message.FormatV2,
		Size: uint32(sequence), Digest: message.Digest{byte(sequence)}, Subject: "z0", Attributes: []message.Attribute{{Key: "k", Value: "v"}},
	}
	return Record{Kind: Publish, Header: NewHeader(&header), Audience: &Audience{Targets: targets}}
}

func encodeRecords(records []*Record) (encoded []byte) {
	for _, record := range records {
		encoded = record.Append(encoded)
	}
	return encoded
}

func TestPagedFeedAndItsCursorsEqualAFeedInMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain, paged, headers := &Feed{}, &Feed{}, map[message.ID]*Header{}
		var findHeader func(message.ID) *Header
		if rapid.Bool().Draw(t, "omits headers") {
			findHeader = func(id message.ID) *Header { return headers[id] }
		}
		pager := NewPager(memoryPages{}, rapid.SampledFrom([]int{0, 1 << 20}).Draw(t, "cache bytes"), findHeader)
		appendRecord := func(record Record) Position {
			record.Position = plain.Head() + 1
			paged.Append(new(record))
			paged.SealPage(pager, 1)
			for _, removed := range plain.Append(&record) {
				if removed.Kind == Publish {
					delete(headers, removed.Header.GetID())
				}
			}
			return record.Position
		}
		var retained []Position
		var cursor *Cursor
		var readThrough Position
		var unread []*Record
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				for range rapid.IntRange(1, 5).Draw(t, "count") {
					sender := rapid.SampledFrom([]message.Sender{"s00/a", "s00/b"}).Draw(t, "sender")
					record := newPublishRecord(sender, uint64(plain.Head()+1), memberset.Set{rapid.Uint64Range(1, 7).Draw(t, "targets")})
					headers[record.Header.GetID()] = record.Header
					retained = append(retained, appendRecord(record))
				}
			},
			"expire": func(t *rapid.T) {
				retained = slices.DeleteFunc(retained, func(position Position) bool {
					return rapid.Bool().Draw(t, "expires") && appendRecord(Record{Kind: Expire, Reference: position}) > 0
				})
			},
			"purge": func(t *rapid.T) {
				appendRecord(Record{Kind: Purge, Reference: plain.Head() - Position(rapid.IntRange(0, int(plain.Head())).Draw(t, "distance"))})
			},
			"restore or start a cursor": func(t *rapid.T) {
				if len(unread) > 0 {
					t.Skip()
				}
				reader := codec.NewReader(pager.AppendImage(nil, new(paged.CaptureImage())))
				paged, _ = pager.ReadFeed(&reader)
				cursor, readThrough, unread = paged.NewCursor(), 0, slices.Clone(plain.GetRecordsAfter(0))
			},
			"read": func(t *rapid.T) {
				if cursor.HasRecordsAfter(paged, readThrough) != (len(unread) > 0) {
					t.Fatalf("HasRecordsAfter(%d) is wrong with %d unread records", readThrough, len(unread))
				}
				if len(unread) == 0 {
					return
				}
				records := cursor.GetRecordsAfter(readThrough)
				if len(records) == 0 || len(records) > len(unread) || !bytes.Equal(encodeRecords(records), encodeRecords(unread[:len(records)])) {
					t.Fatalf("the %d records after %d are not the first of the %d unread ones", len(records), readThrough, len(unread))
				}
				count := rapid.IntRange(1, len(records)).Draw(t, "count")
				readThrough, unread = records[count-1].Position, unread[count:]
			},
			"": func(t *rapid.T) {
				encodeFeed := func(f *Feed) []byte { return f.Base.Append(encodeRecords(slices.Collect(f.AllReadableAfter(0)))) }
				if !bytes.Equal(encodeFeed(plain), encodeFeed(paged)) || paged.GetHash() != Restore(Base{}, plain.GetRecordsAfter(0)).GetHash() {
					t.Fatalf("the feeds differ at head %d", plain.Head())
				}
			},
		})
	})
}

func TestUnreadablePageYieldsNoRecordAndFailsTheFeed(t *testing.T) {
	pages, source := memoryPages{}, &Feed{}
	pager := NewPager(pages, 0, nil)
	for position := range Position(10) {
		record := newPublishRecord("s00/a", uint64(position+1), memberset.Of(1))
		record.Position = position + 1
		source.Append(&record)
		source.SealPage(pager, 1)
	}
	delete(pages, source.FlushPages()[0])
	if records := source.GetRecordsAfter(0); len(records) > 0 || !errors.Is(source.Err(), fs.ErrNotExist) {
		t.Errorf("got %d records and the error %v, expected none and ErrNotExist", len(records), source.Err())
	}
	if count := len(slices.Collect(source.AllReadableAfter(0))); count != 6 {
		t.Errorf("%d records are readable, expected 6", count)
	}
}

func FuzzPage(f *testing.F) {
	format := pageFormat{hasHeaders: true}
	f.Add(format.EncodePage([]*Record{new(newPublishRecord("s00/a", 1, memberset.Of(1))), {Position: 2, Kind: Expire, Reference: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := format.DecodePage(data)
		if err != nil {
			return
		}
		if again, err := format.DecodePage(format.EncodePage(records)); err != nil || !bytes.Equal(encodeRecords(records), encodeRecords(again)) {
			t.Errorf("a second round trip changed the records, with the error %v", err)
		}
	})
}

func TestHashDistinguishesHistoriesWithTheSameHead(t *testing.T) {
	original := newPublishRecord("s00/a", 1, memberset.Of(1))
	otherEpoch := newPublishRecord("s00/a", 1, memberset.Of(1))
	otherEpoch.Header.Epoch++
	hashes := map[Hash]bool{}
	for i, record := range []Record{
		original, otherEpoch, newPublishRecord("s00/b", 1, memberset.Of(1)), newPublishRecord("s00/a", 2, memberset.Of(1)),
		newPublishRecord("s00/a", 1, memberset.Of(2)), {Kind: Expire, Reference: 1}, {Kind: Expire, Reference: 2},
	} {
		record.Position = 3
		hashes[Restore(Base{}, []*Record{&record}).GetHash()] = true
		if len(hashes) != i+1 {
			t.Fatalf("record %d has the hash of an earlier one", i)
		}
	}
}

func TestExpiryBelowTheBaseIsListed(t *testing.T) {
	copied, published := &Feed{Base: Base{PurgedThrough: 5}}, newPublishRecord("s00/a", 1, memberset.Of(1))
	published.Position = 1
	copied.Append(&published)
	copied.Append(&Record{Position: 2, Kind: Expire, Reference: 1})
	if expired := copied.ListExpired(); !slices.Equal(expired, []Position{1}) {
		t.Errorf("the expired positions are %v, expected 1", expired)
	}
}

// The first purge of a feed follows a whole retention of Publish records.
func TestPurgeReadsNoPageThatHasOnlyRetainedMessages(t *testing.T) {
	pages, original := memoryPages{}, &Feed{}
	pager := NewPager(pages, 0, nil)
	for position := Position(1); position <= 100; position++ {
		record := newPublishRecord("s00/a", uint64(position), memberset.Of(1))
		if position == 81 {
			record = Record{Kind: Expire, Reference: 1}
		}
		record.Position = position
		original.Append(&record)
		original.SealPage(pager, 1)
	}
	reader := codec.NewReader(pager.AppendImage(nil, new(original.CaptureImage())))
	restored, pageIDs := pager.ReadFeed(&reader)
	// A page has 4 records, so the pages 0 and 20 have the positions 1 and 81.
	for _, id := range slices.Concat(pageIDs[1:20], pageIDs[21:]) {
		delete(pages, id)
	}
	for _, purged := range []*Feed{original, restored} {
		if expired := purged.ListExpired(); !slices.Equal(expired, []Position{1}) || purged.Err() != nil {
			t.Fatalf("ListExpired returned %v with the error %v, expected [1]", expired, purged.Err())
		}
		if removed := purged.Append(&Record{Position: 101, Kind: Purge, Reference: 100}); len(removed) != 2 {
			t.Fatalf("the purge removed %d records, expected 2", len(removed))
		}
	}
}
