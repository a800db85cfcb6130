package messages

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// archiveView is the part of a snapshot that describes the archive. The summaries, spans and keys follow from the pages.
type archiveView struct {
	PageIDs []paging.ID
	streams []streamView
}

type streamView struct {
	sender message.Sender
	site   string
	runs   [2]receiptRuns
}

// PageReader lets the job of a restore read pages.
type PageReader interface {
	HasPage(paging.ID) bool
	ReadPage(id paging.ID, buffer []byte) ([]byte, error)
}

// MissingPagesError lists the pages of a snapshot that this replica lacks or cannot read.
type MissingPagesError struct{ Absent, Unreadable []paging.ID }

func (e *MissingPagesError) Error() string {
	return fmt.Sprintf("%d pages are absent and %d are unreadable", len(e.Absent), len(e.Unreadable))
}

func (e *MissingPagesError) Unwrap() error { return consensus.ErrAttachmentsMissing }

// FlushPages puts each changed page in the store, and returns the IDs of all pages.
func (a *archive) FlushPages() []paging.ID {
	ids := make([]paging.ID, len(a.Pages))
	for i, page := range a.Pages {
		ids[i] = a.Cache.Flush(&page.Content)
	}
	return ids
}

func (s *Store) captureArchive() archiveView {
	view := archiveView{PageIDs: s.Archive.FlushPages()}
	for _, origin := range s.Senders {
		for target, messages := range origin.streams {
			if runs := messages.Runs; len(runs[0])+len(runs[1]) > 0 {
				view.streams = append(view.streams, streamView{origin.name, target.Name, [...]receiptRuns{slices.Clone(runs[0]), slices.Clone(runs[1])}})
			}
		}
	}
	slices.SortFunc(view.streams, func(a, b streamView) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.site, b.site)) })
	return view
}

func (v *archiveView) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, len(v.PageIDs))
	for _, id := range v.PageIDs {
		buffer = append(buffer, id[:]...)
	}
	for _, messages := range v.streams {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, messages.sender), messages.site)
		for _, runs := range messages.runs {
			buffer = codec.AppendUint(buffer, len(runs))
			for _, run := range runs {
				buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, run.epoch), run.First), run.Last)
				buffer = run.Receipts.appendTo(run.targets.Append(buffer))
			}
		}
	}
	return buffer
}

func (r *Restorer) readArchive(reader *codec.Reader) {
	r.archivePageIDs = codec.ReadList(reader, feed.ReadPageID)
	r.PageIDs = append(r.PageIDs, r.archivePageIDs...)
	readRun := func(reader *codec.Reader) receiptRun {
		return receiptRun{
			serialRange: serialRange{epoch: message.Epoch(reader.Uint()), First: reader.Uint(), Last: reader.Uint()},
			targets:     r.store.Interner.internSet(memberset.Read(reader)), Receipts: r.store.Interner.InternReceipts(readReceipts(reader)),
		}
	}
	for reader.Len() > 0 {
		origin, target := r.findOrAddSender(message.ReadSender(reader)), r.store.FindSite(string(reader.Bytes()))
		if target == nil {
			reader.Fail("receipts belong to an unknown site")
			return
		}
		messages := origin.findOrAddStream(target)
		for i := range messages.Runs {
			r.store.Archive.editRuns(&messages.Runs[i], func(runs *receiptRuns) { *runs = codec.ReadList(reader, readRun) })
		}
	}
}

// indexPages reads each page of the archive once, and keeps none.
func (r *Restorer) indexPages(pages PageReader) error {
	missing := &MissingPagesError{Absent: slices.DeleteFunc(slices.Clone(r.PageIDs), pages.HasPage)}
	if len(missing.Absent) > 0 {
		return missing
	}
	const maxReservedCount = 1 << 20
	r.store.Archive.Numbers = make(map[uint64]uint64, min(max(len(r.archivePageIDs)*r.store.PageLength, 0), maxReservedCount))
	var values []archivedMessage
	for _, id := range r.archivePageIDs {
		data, err := pages.ReadPage(id, r.frame)
		if err != nil {
			missing.Unreadable = append(missing.Unreadable, id)
			continue
		}
		r.frame = data
		messages, err := ArchiveFormat{r.store.FindSite}.decodeInto(data, &values)
		if err == nil {
			err = r.store.appendPage(id, messages)
		}
		if err != nil {
			return fmt.Errorf("page %x: %w", id, err)
		}
	}
	if len(missing.Unreadable) > 0 {
		return missing
	}
	return nil
}

func (s *Store) appendPage(id paging.ID, messages []*archivedMessage) error {
	page := &ArchivePage{Content: paging.NewPage[[]*archivedMessage](id)}
	s.Archive.Pages = append(s.Archive.Pages, page)
	s.Archive.summarizePage(page, messages)
	for _, m := range messages {
		s.Archive.addKey(&m.acceptance)
	}
	for name, spans := range computeSpans(page, messages) {
		origin := s.Senders[name]
		if origin == nil {
			return errors.New("a message has an unknown sender")
		}
		origin.Spans = append(origin.Spans, spans...)
	}
	return nil
}

// visitRetainedHeaders passes the header of each retained message to visit, unless its page is among skipped.
func (a *archive) visitRetainedHeaders(skipped []paging.ID, visit func(*feed.Header)) {
	isSkipped := make(map[paging.ID]bool, len(skipped))
	for _, id := range skipped {
		isSkipped[id] = true
	}
	for i, id := range a.FlushPages() {
		if !isSkipped[id] {
			a.visitPageHeaders(a.Pages[i], visit)
		}
	}
}

// visitPageHeaders skips a page that it cannot read, which the cache then reports.
func (a *archive) visitPageHeaders(page *ArchivePage, visit func(*feed.Header)) {
	if page.totals.retainedCount == 0 {
		return
	}
	defer paging.Recover()
	for _, m := range a.Cache.Load(&page.Content) {
		if !m.isExpired {
			visit(&m.header)
		}
	}
}
