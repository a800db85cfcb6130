package router

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
)

// markTable has the marks that the node saves outside its data directory. See journal/bug-k6-restored-voters.md.
type markTable struct {
	bySite map[string]ledger.FeedWitness
	// isReportRunning has a key for each site whose leader has yet to check the mark of the previous start.
	isReportRunning map[string]bool
}

// LoadMarks takes the last result of EncodeMarks in the previous start, or nil. It must precede EncodeMarks.
func (r *Router) LoadMarks(encoded []byte) {
	r.marks = markTable{bySite: map[string]ledger.FeedWitness{}, isReportRunning: map[string]bool{}}
	if len(encoded) == 0 {
		return
	}
	saved, err := ledger.DecodeMarks(encoded)
	if err != nil {
		r.config.Logger.Warn("ignoring the saved marks of the ledgers", "error", err)
	}
	for site, mark := range saved {
		r.marks.bySite[site], r.marks.isReportRunning[site] = mark, false
	}
}

func (r *Router) reportMarks(now monotonic.Time) {
	if len(r.marks.isReportRunning) == 0 {
		return
	}
	for _, site := range slices.Sorted(maps.Keys(r.marks.isReportRunning)) {
		if r.marks.isReportRunning[site] || r.config.Directory.Get(site) == nil {
			continue
		}
		r.marks.isReportRunning[site] = true
		r.Call(now, site, &ledger.Request{Operation: new(r.marks.bySite[site])}, func(response *ledger.Response) {
			r.marks.isReportRunning[site] = false
			if response.Err == nil {
				delete(r.marks.isReportRunning, site)
			}
		})
	}
}

// EncodeMarks returns the argument of LoadMarks for the next start.
func (r *Router) EncodeMarks(now monotonic.Time) []byte {
	for _, hosted := range r.hosted {
		_, isUnchecked := r.marks.isReportRunning[hosted.site]
		if mark, isCurrent := hosted.replica.GetMark(now); isCurrent && !isUnchecked {
			r.marks.bySite[hosted.site] = mark
		}
	}
	return ledger.EncodeMarks(r.marks.bySite)
}
