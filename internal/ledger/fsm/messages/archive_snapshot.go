package messages

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// archiveView is the part of a snapshot that describes the archive. A restore reads only its summaries and the filters of its keys.
type archiveView struct {
	PageIDs, summaryIDs, keyPageIDs []paging.ID
	// keys is an image of archive.Numbers.
	keys    []byte
	streams []streamView
}

type streamView struct {
	sender message.Sender
	site   string
	runs   [2]receipts.Runs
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
	view := archiveView{PageIDs: s.Archive.FlushPages(), summaryIDs: s.flushSummaries(), keys: s.Archive.Numbers.AppendImage(nil)}
	view.keyPageIDs = s.Archive.Numbers.ListPages()
	for _, origin := range s.Senders {
		for target, messages := range origin.streams {
			if runs := messages.Runs; len(runs[0])+len(runs[1]) > 0 {
				view.streams = append(view.streams, streamView{origin.name, target.Name, [...]receipts.Runs{slices.Clone(runs[0]), slices.Clone(runs[1])}})
			}
		}
	}
	slices.SortFunc(view.streams, func(a, b streamView) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.site, b.site)) })
	return view
}

func (v *archiveView) appendTo(buffer []byte) []byte {
	buffer = append(feed.AppendPageIDs(feed.AppendPageIDs(buffer, v.PageIDs), v.summaryIDs), v.keys...)
	for _, messages := range v.streams {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, messages.sender), messages.site)
		for _, runs := range messages.runs {
			buffer = codec.AppendUint(buffer, len(runs))
			for _, run := range runs {
				buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, run.Epoch), run.First), run.Last)
				buffer = run.Receipts.AppendTo(run.Targets.Append(buffer))
			}
		}
	}
	return buffer
}

func (r *Restorer) readArchive(reader *codec.Reader) {
	r.archivePageIDs, r.summaryIDs = codec.ReadList(reader, feed.ReadPageID), codec.ReadList(reader, feed.ReadPageID)
	r.store.Archive.Numbers.ReadImage(reader)
	r.PageIDs = slices.Concat(r.PageIDs, r.archivePageIDs, r.summaryIDs, r.store.Archive.Numbers.ListPages())
	readRun := func(reader *codec.Reader) receipts.Run {
		return receipts.Run{
			SerialRange: receipts.SerialRange{Epoch: message.Epoch(reader.Uint()), First: reader.Uint(), Last: reader.Uint()},
			Targets:     r.store.Interner.internSet(memberset.Read(reader)), Receipts: r.store.Interner.InternReceipts(receipts.Read(reader)),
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
			r.store.Archive.editRuns(&messages.Runs[i], func(runs *receipts.Runs) { *runs = codec.ReadList(reader, readRun) })
		}
	}
}

// indexPages checks that every page is stored, and reads the summaries and filters.
func (r *Restorer) indexPages(pages PageReader) error {
	missing := &MissingPagesError{Absent: slices.DeleteFunc(slices.Clone(r.PageIDs), pages.HasPage)}
	if len(missing.Absent) > 0 {
		return missing
	}
	readPage := func(id paging.ID) []byte {
		data, err := pages.ReadPage(id, nil)
		if err != nil {
			missing.Unreadable = append(missing.Unreadable, id)
		}
		return data
	}
	a := &r.store.Archive
	err := a.Numbers.LoadFilters(readPage)
	for _, id := range r.summaryIDs {
		if reader := codec.NewReader(readPage(id)); err == nil && len(missing.Unreadable) == 0 {
			r.store.readSummary(&reader, id, r.archivePageIDs)
			err = reader.Finish()
		}
	}
	switch {
	case len(missing.Unreadable) > 0:
		return missing
	case err == nil && len(a.Pages) != len(r.archivePageIDs):
		return fmt.Errorf("the summaries describe %d pages, expected %d", len(a.Pages), len(r.archivePageIDs))
	case len(a.Pages) > 0:
		a.uncountedEnd = a.Pages[len(a.Pages)-1].lastNumber + 1
	}
	return err
}
