package ledger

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
	pageIDs []paging.ID
	streams []streamView
}

type streamView struct {
	sender message.Sender
	site   string
	runs   [2]receiptRuns
}

// pageReader lets the job of a restore read pages.
type pageReader interface {
	HasPage(paging.ID) bool
	ReadPage(id paging.ID, buffer []byte) ([]byte, error)
}

// missingPagesError lists the pages of a snapshot that this replica lacks or cannot read.
type missingPagesError struct{ absent, unreadable []paging.ID }

func (e *missingPagesError) Error() string {
	return fmt.Sprintf("%d pages are absent and %d are unreadable", len(e.absent), len(e.unreadable))
}

func (e *missingPagesError) Unwrap() error { return consensus.ErrAttachmentsMissing }

// flushPages puts each changed page in the store, and returns the IDs of all pages.
func (a *archive) flushPages() []paging.ID {
	ids := make([]paging.ID, len(a.pages))
	for i, page := range a.pages {
		ids[i] = a.cache.Flush(&page.content)
	}
	return ids
}

func (s *messageStore) captureArchive() archiveView {
	view := archiveView{pageIDs: s.archive.flushPages()}
	for _, origin := range s.senders {
		for target, messages := range origin.streams {
			if runs := messages.runs; len(runs[0])+len(runs[1]) > 0 {
				view.streams = append(view.streams, streamView{origin.name, target.name, [...]receiptRuns{slices.Clone(runs[0]), slices.Clone(runs[1])}})
			}
		}
	}
	slices.SortFunc(view.streams, func(a, b streamView) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.site, b.site)) })
	return view
}

func (v *archiveView) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, len(v.pageIDs))
	for _, id := range v.pageIDs {
		buffer = append(buffer, id[:]...)
	}
	for _, messages := range v.streams {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, messages.sender), messages.site)
		for _, runs := range messages.runs {
			buffer = codec.AppendUint(buffer, len(runs))
			for _, run := range runs {
				buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, run.epoch), run.first), run.last)
				buffer = run.receipts.appendTo(run.targets.Append(buffer))
			}
		}
	}
	return buffer
}

func (r *restorer) readArchive(reader *codec.Reader) {
	r.archivePageIDs = codec.ReadList(reader, feed.ReadPageID)
	r.pageIDs = append(r.pageIDs, r.archivePageIDs...)
	readRun := func(reader *codec.Reader) receiptRun {
		return receiptRun{
			serialRange: serialRange{epoch: message.Epoch(reader.Uint()), first: reader.Uint(), last: reader.Uint()},
			targets:     r.store.interner.internSet(memberset.Read(reader)), receipts: r.store.interner.internReceipts(readReceipts(reader)),
		}
	}
	for reader.Len() > 0 {
		origin, target := r.findOrAddSender(message.ReadSender(reader)), r.store.findSite(string(reader.Bytes()))
		if target == nil {
			reader.Fail("receipts belong to an unknown site")
			return
		}
		messages := origin.findOrAddStream(target)
		for i := range messages.runs {
			r.store.archive.editRuns(&messages.runs[i], func(runs *receiptRuns) { *runs = codec.ReadList(reader, readRun) })
		}
	}
}

// indexPages reads each page of the archive once, and keeps none.
func (r *restorer) indexPages(pages pageReader) error {
	missing := &missingPagesError{absent: slices.DeleteFunc(slices.Clone(r.pageIDs), pages.HasPage)}
	if len(missing.absent) > 0 {
		return missing
	}
	const maxReservedCount = 1 << 20
	r.store.archive.numbers = make(map[uint64]uint64, min(max(len(r.archivePageIDs)*r.store.PageLength, 0), maxReservedCount))
	var values []archivedMessage
	for _, id := range r.archivePageIDs {
		data, err := pages.ReadPage(id, r.frame)
		if err != nil {
			missing.unreadable = append(missing.unreadable, id)
			continue
		}
		r.frame = data
		messages, err := archiveFormat{r.store.findSite}.decodeInto(data, &values)
		if err == nil {
			err = r.store.appendPage(id, messages)
		}
		if err != nil {
			return fmt.Errorf("page %x: %w", id, err)
		}
	}
	if len(missing.unreadable) > 0 {
		return missing
	}
	return nil
}

func (s *messageStore) appendPage(id paging.ID, messages []*archivedMessage) error {
	page := &archivePage{content: paging.NewPage[[]*archivedMessage](id)}
	s.archive.pages = append(s.archive.pages, page)
	s.archive.summarizePage(page, messages)
	for _, m := range messages {
		s.archive.addKey(&m.acceptance)
	}
	for name, spans := range computeSpans(page, messages) {
		origin := s.senders[name]
		if origin == nil {
			return errors.New("a message has an unknown sender")
		}
		origin.spans = append(origin.spans, spans...)
	}
	return nil
}

// visitRetainedHeaders passes the header of each retained message to visit, unless its page is among skipped.
func (a *archive) visitRetainedHeaders(skipped []paging.ID, visit func(*feed.Header)) {
	isSkipped := make(map[paging.ID]bool, len(skipped))
	for _, id := range skipped {
		isSkipped[id] = true
	}
	for i, id := range a.flushPages() {
		if !isSkipped[id] {
			a.visitPageHeaders(a.pages[i], visit)
		}
	}
}

// visitPageHeaders skips a page that it cannot read, which the cache then reports.
func (a *archive) visitPageHeaders(page *archivePage, visit func(*feed.Header)) {
	if page.totals.retainedCount == 0 {
		return
	}
	defer paging.Recover()
	for _, m := range a.cache.Load(&page.content) {
		if !m.isExpired {
			visit(&m.header)
		}
	}
}
