package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/codec"
	"github.com/kernwick/kernwick/internal/feed"
	"github.com/kernwick/kernwick/internal/memberset"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/receipt"
	"github.com/kernwick/kernwick/internal/roster"
)

// restorer builds a state from a snapshot. The checksum is verified only
// afterwards, so no input may make it panic.
type restorer struct {
	state  *state
	source *bufio.Reader
	frame  bytes.Buffer
	// records collects the records of each feed.
	records map[*site][]*feed.Record
	err     error
}

// restoreState reads what snapshotView.writeTo wrote. It does not call observer.
func restoreState(source io.Reader, siteName string, observer observer) (*state, error) {
	r := restorer{state: newState(siteName, observer), source: bufio.NewReaderSize(source, 64<<10), records: map[*site][]*feed.Record{}}
	var header snapshotHeader
	r.readFrames(1, func(reader *codec.Reader) { header = readSnapshotHeader(reader) })
	r.state.scalars = header.Scalars
	r.readFrames(header.SiteCount, r.readSite)
	r.readFrames(header.EntryCount, r.readEntry)
	r.readFrames(header.SenderCount, r.readSender)
	r.readFrames(1, r.readExpiryOrder)
	if err := cmp.Or(r.err, r.rebuildFeeds()); err != nil {
		return nil, fmt.Errorf("ledger snapshot of site %s: %w", siteName, err)
	}
	r.state.members.states = header.Members
	for i, member := range header.Members {
		r.state.members.setZones(memberset.Index(i), member.Zones)
		r.state.members.states[i].IsPositionInherited = member.IsPositionInherited
	}
	for _, known := range header.Nonces {
		r.state.nonces.add(known)
	}
	return r.state, nil
}

func (r *restorer) readFrames(count int, parse func(*codec.Reader)) {
	for ; count > 0 && r.err == nil; count-- {
		var length uint64
		if length, r.err = binary.ReadUvarint(r.source); r.err != nil {
			return
		}
		r.frame.Reset()
		if _, r.err = io.CopyN(&r.frame, r.source, int64(min(length, math.MaxInt32))); r.err != nil {
			return
		}
		reader := codec.NewReader(r.frame.Bytes())
		parse(&reader)
		r.err = reader.Finish()
	}
}

func readSnapshotHeader(reader *codec.Reader) snapshotHeader {
	header, err := decodeCBOR[snapshotHeader](reader.Rest())
	if err != nil {
		reader.Fail(err.Error())
		return snapshotHeader{}
	}
	if header.Version != snapshotVersion {
		reader.Fail(fmt.Sprintf("format version %d is not the supported version %d", header.Version, snapshotVersion))
	}
	return *header
}

func (r *restorer) readSite(reader *codec.Reader) {
	index := roster.NewLabelIndex(roster.Read(reader))
	target := &site{name: index.Roster().Site, index: index, feed: &feed.Feed{Base: feed.ReadBase(reader)}}
	for reader.Len() > 0 {
		r.records[target] = append(r.records[target], feed.ReadRecord(reader))
	}
	r.state.sites = append(r.state.sites, target)
	if target.name == r.state.siteName {
		r.state.own = target
	}
}

func (r *restorer) findOrAddSender(name message.Sender) *sender {
	if origin := r.state.senders[name]; origin != nil {
		return origin
	}
	return r.state.addSender(name)
}

func (r *restorer) readEntry(reader *codec.Reader) {
	e := &entry{header: message.ReadHeader(reader), number: reader.Uint()}
	copy(e.key[:], reader.Fixed(len(e.key)))
	e.fingerprint, e.acceptedAt, e.retention = reader.Uint(), wallTime(reader.Uint()), time.Duration(reader.Uint())
	e.clearableUntil, e.thresholdCount = upperTime(reader.Uint()), int32(reader.Uint())
	e.progress = &progress{
		expiresAt: lowerTime(reader.Uint()), completedAt: wallTime(reader.Uint()), expiredAt: wallTime(reader.Uint()),
		isExpired: reader.Bool(), isSuperseded: reader.Bool(),
		deliveries: make([]delivery, reader.Bounded(uint64(len(r.state.sites)))),
	}
	for slot := range e.progress.deliveries {
		d := &e.progress.deliveries[slot]
		*d = r.readDelivery(reader, &e.header)
		e.requiredCount += int32(d.record.Required.Len())
		e.progress.addRequiredCounts(d, 1)
	}
	origin := r.findOrAddSender(e.header.ID.Sender)
	e.header.ID.Sender, e.header.ContentType, e.header.Subject = origin.name, internText(e.header.ContentType), internText(e.header.Subject)
	r.state.indexEntry(origin, e)
	if !e.progress.isExpired && e.number <= r.state.StartedThrough {
		heap.Push(&r.state.expiries, e)
	}
}

func (r *restorer) readDelivery(reader *codec.Reader, header *message.Header) delivery {
	interner := &r.state.interner
	d := delivery{site: r.state.sites[reader.Bounded(uint64(len(r.state.sites)-1))], rosterVersion: reader.Uint()}
	d.record = &feed.Record{Kind: feed.Publish, Position: feed.Position(reader.Uint()), Header: header}
	d.expirePosition = feed.Position(reader.Uint())
	d.record.Targets = interner.internSet(memberset.Read(reader))
	d.record.Required = interner.internSet(memberset.Read(reader))
	value := receipts{awaited: readLevelSets(reader)}
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		value.refusals = append(value.refusals, Refusal{
			Reason: Reason(reader.Bounded(uint64(ReasonRemoved))), Detail: reader.Text(receipt.MaxDetailLength), Members: memberset.Read(reader),
		})
	}
	d.receipts = interner.internReceipts(value)
	r.records[d.site] = append(r.records[d.site], d.record)
	return d
}

func readLevelSets(reader *codec.Reader) levelSets {
	return levelSets{memberset.Read(reader), memberset.Read(reader)}
}

func (r *restorer) readSender(reader *codec.Reader) {
	origin := r.findOrAddSender(message.ReadSender(reader))
	origin.lastSequence = reader.Uint()
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		subject := internText(reader.Text(message.MaxSubjectLength))
		origin.subjects[subject] = message.ReadSerial(reader)
	}
	for reader.Len() > 0 {
		origin.closures = append(origin.closures, closure{entry: r.readEntryNumber(reader), confirmed: readLevelSets(reader)})
	}
}

func (r *restorer) readExpiryOrder(reader *codec.Reader) {
	for reader.Len() > 0 {
		r.state.expired = append(r.state.expired, r.readEntryNumber(reader))
	}
}

func (r *restorer) readEntryNumber(reader *codec.Reader) *entry {
	position, found := searchNumber(r.state.entries, reader.Uint())
	if !found {
		reader.Fail("reference to a missing message")
		return nil
	}
	return r.state.entries[position]
}

func (r *restorer) rebuildFeeds() error {
	for _, target := range r.state.sites {
		records := r.records[target]
		slices.SortFunc(records, func(a, b *feed.Record) int { return cmp.Compare(a.Position, b.Position) })
		for _, record := range records {
			if record.Position <= target.feed.Head() {
				return fmt.Errorf("feed for site %s repeats position %d", target.name, record.Position)
			}
			target.feed.Append(record)
		}
	}
	return nil
}
