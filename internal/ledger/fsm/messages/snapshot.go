package messages

import (
	"bufio"
	"io"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// View is the part of a snapshot that has the sites and the messages.
type View struct {
	Sites   []siteView
	entries []entryView
	senders []Sender
	expired []*Entry
	Archive archiveView
	// feedPager is nil unless the state has pages.
	feedPager *feed.Pager
	// generation is at least that of each progress in entries.
	generation uint32
}

type siteView struct {
	site   *core.Site
	roster *roster.Roster
	Feed   feed.Image
}

// CaptureEntries returns a view of only the messages and the identities of the sites.
func (s *RecentMessages) CaptureEntries() *View {
	view := &View{Sites: make([]siteView, len(s.Sites)), entries: make([]entryView, len(s.Entries)), generation: s.generation}
	s.generation++
	for i, target := range s.Sites {
		view.Sites[i].site = target
	}
	for i, e := range s.Entries {
		view.entries[i] = e.getView()
	}
	return view
}

// CaptureMessages copies pointers only.
func (s *Store) CaptureMessages() *View {
	view := s.CaptureEntries()
	view.expired = slices.Clone(s.Recent.expired)
	if s.PageLength > 0 {
		view.Archive, view.feedPager = s.captureArchive(), s.feedPager
	}
	for i, target := range s.Sites {
		view.Sites[i] = siteView{site: target, roster: target.GetRoster(), Feed: target.Feed.CaptureImage()}
	}
	for _, origin := range s.listSenders() {
		view.senders = append(view.senders, Sender{
			name: origin.name, LastSequence: origin.LastSequence, subjects: maps.Clone(origin.subjects), Closures: slices.Clone(origin.Closures),
			PurgedNumber: origin.PurgedNumber,
		})
	}
	return view
}

// ListPages returns the pages to which the snapshot refers.
func (v *View) ListPages() []paging.ID {
	lists := [][]paging.ID{v.Archive.PageIDs, v.Archive.summaryIDs, v.Archive.keyPageIDs}
	for i := range v.Sites {
		lists = append(lists, v.Sites[i].Feed.PageIDs)
	}
	return slices.Concat(lists...)
}

// WriteFrames writes the frame header, and then those of v.
func (v *View) WriteFrames(destination io.Writer, header []byte) error {
	writer := bufio.NewWriterSize(destination, 64<<10)
	var frame []byte
	writeFrame := func(data []byte) {
		// bufio.Writer keeps its first error for Flush.
		_, _ = writer.Write(codec.AppendUint(writer.AvailableBuffer(), len(data)))
		_, _ = writer.Write(data)
		frame = data[:0]
	}
	writeFrame(header)
	siteNumbers := make(map[*core.Site]int, len(v.Sites))
	for i := range v.Sites {
		siteNumbers[v.Sites[i].site] = i
		writeFrame(v.Sites[i].appendTo(frame, v.feedPager))
	}
	var previous []delivery
	if v.feedPager != nil {
		previous = make([]delivery, len(v.Sites))
	}
	for _, view := range v.entries {
		writeFrame(view.appendTo(frame, siteNumbers, previous))
	}
	for i := range v.senders {
		writeFrame(v.senders[i].appendTo(frame))
	}
	for _, e := range v.expired {
		frame = codec.AppendUint(frame, e.Number)
	}
	writeFrame(frame)
	if v.feedPager != nil {
		writeFrame(v.Archive.appendTo(frame))
	}
	return writer.Flush()
}

// appendTo omits the Publish records, which the messages hold, if pager is nil.
func (v *siteView) appendTo(buffer []byte, pager *feed.Pager) []byte {
	buffer = v.roster.Append(buffer)
	if pager != nil {
		return pager.AppendImage(buffer, &v.Feed)
	}
	buffer = v.Feed.Base.Append(buffer)
	for _, record := range v.Feed.Tail {
		if record.Kind != feed.Publish {
			buffer = record.Append(buffer)
		}
	}
	return buffer
}

// appendTo updates previous, which has the last delivery by site number, or is nil if no sets may be omitted.
func (v entryView) appendTo(buffer []byte, siteNumbers map[*core.Site]int, previous []delivery) []byte {
	e, current := v.Entry, v.progress
	var expiredAt ledgertime.Wall
	if current.IsExpired() {
		expiredAt = current.expiry.at
	}
	header := e.Header.Expand()
	buffer = append(codec.AppendUint(header.Append(buffer), e.Number), e.key[:]...)
	for _, field := range [...]uint64{
		e.Fingerprint, uint64(e.acceptedAt), uint64(e.Retention), uint64(e.ClearableUntil), uint64(e.ThresholdCount),
		uint64(current.ExpiresAt), uint64(current.completedAt), uint64(expiredAt),
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	buffer = codec.AppendBool(codec.AppendBool(buffer, current.IsExpired()), current.isSuperseded)
	buffer = codec.AppendUint(buffer, current.CountDeliveries())
	for _, d := range v.allSlots {
		buffer = codec.AppendUint(codec.AppendUint(buffer, siteNumbers[d.Site]), d.rosterVersion)
		buffer = codec.AppendUint(codec.AppendUint(buffer, d.Record.Position), d.expirePosition)
		isRepeated := false
		if previous != nil {
			last := &previous[siteNumbers[d.Site]]
			isRepeated = last.Record != nil && last.Record.Equal(d.Record.Audience) && last.Receipts.IsEqual(d.Receipts)
			buffer, *last = codec.AppendBool(buffer, isRepeated), d
		}
		if !isRepeated {
			buffer = d.Receipts.AppendTo(d.Record.Audience.Append(buffer))
		}
	}
	if r := current.GetResolution(); r != nil {
		buffer = r.AppendTo(buffer)
	}
	return buffer
}

func (s *Sender) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, s.name), s.LastSequence), s.PurgedNumber)
	buffer = codec.AppendUint(buffer, len(s.subjects))
	for _, subject := range slices.Sorted(maps.Keys(s.subjects)) {
		buffer = s.subjects[subject].Append(codec.AppendBytes(buffer, subject))
	}
	for i := range s.Closures {
		buffer = s.Closures[i].Confirmed.AppendTo(codec.AppendUint(buffer, s.Closures[i].Entry.Number))
	}
	return buffer
}
