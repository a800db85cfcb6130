package ledger

import (
	"bufio"
	"io"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A snapshot is a sequence of length-prefixed frames: snapshotHeader in CBOR, then
// one frame for each site, one for each recent message, one for each sender, and the order of expiry.
// Once the state has pages, each site's frame has a feed.Image, an archiveView is the last frame,
// and a delivery omits its sets if they are those of the previous message to that site.
const snapshotVersion = 4

type snapshotHeader struct {
	Version     int                     `cbor:"Version"`
	Scalars     scalars                 `cbor:"Scalars"`
	Members     []memberState           `cbor:"Members"`
	Nonces      []nonceResult           `cbor:"Nonces"`
	SiteCount   int                     `cbor:"SiteCount"`
	EntryCount  int                     `cbor:"EntryCount"`
	SenderCount int                     `cbor:"SenderCount"`
	Zones       zoneTable               `cbor:"Zones,omitzero"`
	NonceFloors [nonceClassCount]uint64 `cbor:"NonceFloors"`
}

// snapshotView refers only to values that later commands do not modify.
type snapshotView struct {
	header snapshotHeader
	*messageView
}

// messageView is the part of a snapshot that has the sites and the messages.
type messageView struct {
	sites   []siteView
	entries []entryView
	senders []sender
	expired []*entry
	archive archiveView
	// feedPager is nil unless the state has pages.
	feedPager *feed.Pager
	// generation is at least that of each progress in entries.
	generation uint32
}

type siteView struct {
	site   *site
	roster *roster.Roster
	feed   feed.Image
}

// captureEntries returns a view of only the messages and the identities of the sites.
func (s *recentMessages) captureEntries() *messageView {
	view := &messageView{sites: make([]siteView, len(s.sites)), entries: make([]entryView, len(s.entries)), generation: s.generation}
	s.generation++
	for i, target := range s.sites {
		view.sites[i].site = target
	}
	for i, e := range s.entries {
		view.entries[i] = e.getView()
	}
	return view
}

// captureSnapshot copies pointers only. Serialization happens in writeSnapshot, on any goroutine.
func (s *state) captureSnapshot() *snapshotView {
	view := &snapshotView{messageView: s.captureMessages()}
	view.header = snapshotHeader{
		Version: snapshotVersion, Scalars: s.scalars, Members: slices.Clone(s.members.states), Nonces: s.nonces.listResults(),
		SiteCount: len(s.sites), EntryCount: len(s.entries), SenderCount: len(s.senders), Zones: s.zones.cloneTable(),
		NonceFloors: s.nonces.floors,
	}
	return view
}

// captureMessages copies pointers only.
func (s *messageStore) captureMessages() *messageView {
	view := s.captureEntries()
	view.expired = slices.Clone(s.recent.expired)
	if s.PageLength > 0 {
		view.archive, view.feedPager = s.captureArchive(), s.feedPager
	}
	for i, target := range s.sites {
		view.sites[i] = siteView{site: target, roster: target.getRoster(), feed: target.feed.CaptureImage()}
	}
	for _, origin := range s.listSenders() {
		view.senders = append(view.senders, sender{
			name: origin.name, lastSequence: origin.lastSequence, subjects: maps.Clone(origin.subjects), closures: slices.Clone(origin.closures),
			purgedNumber: origin.purgedNumber,
		})
	}
	return view
}

// listPages returns the pages to which the snapshot refers.
func (v *messageView) listPages() []paging.ID {
	lists := [][]paging.ID{v.archive.pageIDs}
	for i := range v.sites {
		lists = append(lists, v.sites[i].feed.PageIDs)
	}
	return slices.Concat(lists...)
}

func (v *snapshotView) writeSnapshot(destination io.Writer) error {
	return v.writeFrames(destination, encodeCBOR(&v.header))
}

// writeFrames writes the frame header, and then those of v.
func (v *messageView) writeFrames(destination io.Writer, header []byte) error {
	writer := bufio.NewWriterSize(destination, 64<<10)
	var frame []byte
	writeFrame := func(data []byte) {
		// bufio.Writer keeps its first error for Flush.
		_, _ = writer.Write(codec.AppendUint(writer.AvailableBuffer(), len(data)))
		_, _ = writer.Write(data)
		frame = data[:0]
	}
	writeFrame(header)
	siteNumbers := make(map[*site]int, len(v.sites))
	for i := range v.sites {
		siteNumbers[v.sites[i].site] = i
		writeFrame(v.sites[i].appendTo(frame, v.feedPager))
	}
	var previous []delivery
	if v.feedPager != nil {
		previous = make([]delivery, len(v.sites))
	}
	for _, view := range v.entries {
		writeFrame(view.appendTo(frame, siteNumbers, previous))
	}
	for i := range v.senders {
		writeFrame(v.senders[i].appendTo(frame))
	}
	for _, e := range v.expired {
		frame = codec.AppendUint(frame, e.number)
	}
	writeFrame(frame)
	if v.feedPager != nil {
		writeFrame(v.archive.appendTo(frame))
	}
	return writer.Flush()
}

// appendTo omits the Publish records, which the messages hold, if pager is nil.
func (v *siteView) appendTo(buffer []byte, pager *feed.Pager) []byte {
	buffer = v.roster.Append(buffer)
	if pager != nil {
		return pager.AppendImage(buffer, &v.feed)
	}
	buffer = v.feed.Base.Append(buffer)
	for _, record := range v.feed.Tail {
		if record.Kind != feed.Publish {
			buffer = record.Append(buffer)
		}
	}
	return buffer
}

// appendTo updates previous, which has the last delivery by site number, or is nil if no sets may be omitted.
func (v entryView) appendTo(buffer []byte, siteNumbers map[*site]int, previous []delivery) []byte {
	e, current := v.entry, v.progress
	var expiredAt wallTime
	if current.isExpired() {
		expiredAt = current.expiry.at
	}
	header := e.header.Expand()
	buffer = append(codec.AppendUint(header.Append(buffer), e.number), e.key[:]...)
	for _, field := range [...]uint64{
		e.fingerprint, uint64(e.acceptedAt), uint64(e.retention), uint64(e.clearableUntil), uint64(e.thresholdCount),
		uint64(current.expiresAt), uint64(current.completedAt), uint64(expiredAt),
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	buffer = codec.AppendBool(codec.AppendBool(buffer, current.isExpired()), current.isSuperseded)
	buffer = codec.AppendUint(buffer, current.countDeliveries())
	for _, d := range v.allSlots {
		buffer = codec.AppendUint(codec.AppendUint(buffer, siteNumbers[d.site]), d.rosterVersion)
		buffer = codec.AppendUint(codec.AppendUint(buffer, d.record.Position), d.expirePosition)
		isRepeated := false
		if previous != nil {
			last := &previous[siteNumbers[d.site]]
			isRepeated = last.record != nil && last.record.Equal(d.record.Audience) && last.receipts.isEqual(d.receipts)
			buffer, *last = codec.AppendBool(buffer, isRepeated), d
		}
		if !isRepeated {
			buffer = d.receipts.appendTo(d.record.Audience.Append(buffer))
		}
	}
	if r := current.getResolution(); r != nil {
		buffer = r.appendTo(buffer)
	}
	return buffer
}

func (r *resolution) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, r.selectors.To), r.selectors.Require)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.threshold.Count), r.threshold.PartsPerMillion)
	buffer = codec.AppendBytes(codec.AppendBool(buffer, r.allowEmptyRequire), r.endCause)
	buffer = codec.AppendBool(codec.AppendUint(codec.AppendBool(buffer, r.isVerification), r.siteCount), r.mayHaveExcess)
	for _, u := range r.unresolved {
		siteState := 0
		if u.isOutdated {
			siteState = outdatedSiteState
		}
		if u.canRequire {
			siteState |= 1
		}
		if buffer = codec.AppendUint(buffer, u.slot); u.transfer.isZero() {
			buffer = codec.AppendUint(buffer, siteState)
		} else {
			buffer = u.transfer.appendTo(codec.AppendUint(buffer, siteState|transferCheckFlag))
		}
		if u.isOutdated && u.canRequire {
			buffer = codec.AppendBool(u.confirmed.Append(buffer), u.hasEveryTarget)
		}
	}
	return buffer
}

func (r *receipts) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(r.awaited.appendTo(buffer), len(r.refusals))
	for _, refusal := range r.refusals {
		buffer = refusal.Members.Append(codec.AppendBytes(codec.AppendUint(buffer, refusal.Reason), refusal.Detail))
	}
	return buffer
}

func (l *levelSets) appendTo(buffer []byte) []byte {
	return l[LevelApplied].Append(l[LevelDelivered].Append(buffer))
}

func (s *sender) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, s.name), s.lastSequence), s.purgedNumber)
	buffer = codec.AppendUint(buffer, len(s.subjects))
	for _, subject := range slices.Sorted(maps.Keys(s.subjects)) {
		buffer = s.subjects[subject].Append(codec.AppendBytes(buffer, subject))
	}
	for i := range s.closures {
		buffer = s.closures[i].confirmed.appendTo(codec.AppendUint(buffer, s.closures[i].entry.number))
	}
	return buffer
}
