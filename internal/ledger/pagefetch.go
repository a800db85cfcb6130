package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
)

// A voter that has downloaded a snapshot fetches the pages that it lacks. A request has a tag, an offset
// and page IDs. The response has the tag, and the length-prefixed pages from that offset on, or nothing if one is missing.
const (
	maxPageResponseBytes  = 512 << 10
	maxRequestedPageCount = 512
	// maxUnsyncedPageBytes pauses a fetch that is faster than the disk.
	maxUnsyncedPageBytes = 8 << 20
)

var errFetchCancelled = errors.New("the source of the snapshot no longer leads")

// pageRestore is shared with the job of a restore.
type pageRestore struct {
	view *pagestore.View
	// missing is set by the job, or is nil.
	missing *messages.MissingPagesError
}

type pageFetch struct {
	source   string
	isNeeded func() bool
	done     func(monotonic.Time, error)
	// remaining has the pages to fetch, and partial the received bytes of the first.
	remaining []paging.ID
	partial   []byte
	// tag identifies the request for those, which is sent at requestAt.
	tag       uint64
	requestAt monotonic.Time
	isSent    bool
	timeout   time.Duration
}

func (m machine) FinishRestore() {
	m.restore.view.Close()
	m.restore.view = nil
}

func (m machine) FetchAttachments(now monotonic.Time, source string, isNeeded func() bool, done func(monotonic.Time, error)) {
	missing := m.restore.missing
	for _, id := range missing.Unreadable {
		m.pages.ForgetPage(id)
	}
	isListed := map[paging.ID]bool{}
	remaining := slices.DeleteFunc(slices.Concat(missing.Absent, missing.Unreadable), func(id paging.ID) bool {
		isRepeated := isListed[id]
		isListed[id] = true
		return isRepeated || m.pages.HasPage(id)
	})
	m.fetch = &pageFetch{
		source: source, isNeeded: isNeeded, done: done, remaining: remaining, tag: m.config.Random.Uint64(), requestAt: now, timeout: pageRequestTimeout,
	}
}

func (r *Replica) advanceFetch(now monotonic.Time) monotonic.Time {
	fetch := r.fetch
	if fetch == nil {
		return monotonic.Never
	}
	switch leader, _ := r.group.Leader(); {
	case leader != fetch.source || !fetch.isNeeded():
		r.failFetch(now, errFetchCancelled)
	case r.pages.Err() != nil:
		r.failFetch(now, r.pages.Err())
	case len(fetch.remaining) == 0:
		r.fetch = nil
		r.pages.Sync(fetch.done)
	case r.pages.BufferedBytes() < maxUnsyncedPageBytes:
		if now >= fetch.requestAt {
			r.config.Host.SendToVoter(fetch.source, false, fetch.makeRequest(now))
		}
		return fetch.requestAt
	}
	return monotonic.Never
}

func (r *Replica) failFetch(now monotonic.Time, err error) {
	done := r.fetch.done
	r.fetch = nil
	done(now, fmt.Errorf("fetch pages: %w", err))
}

func (f *pageFetch) makeRequest(now monotonic.Time) []byte {
	if f.isSent {
		f.timeout = min(2*f.timeout, maxPageRequestTimeout)
	}
	f.isSent, f.requestAt = true, now.Add(f.timeout)
	ids := f.remaining[:min(len(f.remaining), maxRequestedPageCount)]
	request := codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{protocol.PageRequestMessage}, f.tag), len(f.partial)), len(ids))
	for _, id := range ids {
		request = append(request, id[:]...)
	}
	return request
}

func (r *Replica) handlePageRequest(from string, reader *codec.Reader) error {
	tag, offset, ids := reader.Uint(), reader.Uint(), codec.ReadList(reader, feed.ReadPageID)
	if err := reader.Finish(); err != nil || r.servedVoters[from] {
		return err
	}
	r.servedVoters[from] = true
	var content []byte
	appendPage := func(data []byte) bool {
		content = codec.AppendBytes(content, data)
		content, offset = content[min(offset, uint64(len(content))):], 0
		return len(content) < maxPageResponseBytes
	}
	r.pages.ReadPages(ids, appendPage, func(_ monotonic.Time, err error) {
		delete(r.servedVoters, from)
		if err != nil {
			content = nil
		}
		if err != nil && !errors.Is(err, pagestore.ErrUnknownPage) {
			r.reopening.readErr = err
		}
		r.config.Host.SendToVoter(from, true, append(codec.AppendUint([]byte{protocol.PageResponseMessage}, tag), content[:min(len(content), maxPageResponseBytes)]...))
	})
	return nil
}

// handlePageResponse need not verify a page, since its ID follows from its content.
func (r *Replica) handlePageResponse(now monotonic.Time, from string, reader *codec.Reader) error {
	fetch, tag, content := r.fetch, reader.Uint(), reader.Rest()
	if reader.Err() != nil || fetch == nil || fetch.source != from || fetch.tag != tag {
		return reader.Err()
	}
	if len(content) == 0 {
		r.failFetch(now, fmt.Errorf("%s cannot read them", from))
		return nil
	}
	fetch.partial = append(fetch.partial, content...)
	for len(fetch.remaining) > 0 {
		pages := codec.NewReader(fetch.partial)
		data := pages.Bytes()
		if pages.Err() != nil {
			break
		}
		r.pages.PutPage(data)
		fetch.remaining, fetch.partial = fetch.remaining[1:], pages.Rest()
	}
	fetch.tag, fetch.requestAt, fetch.isSent = fetch.tag+1, now, false
	return nil
}
