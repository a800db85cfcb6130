package audit

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A page ends after the block that reaches one of these, which bounds its size and the duration of its job.
const (
	maxPageBytes       = 256 << 10
	maxScannedEvents   = 32 << 10
	indexCostPerLookup = 64
)

// Filter selects events. Zero fields select all.
type Filter struct {
	// Since and Until are inclusive.
	Since, Until Time
	Kinds        []Kind
	Message      MessageID
	// Members selects the events that name any of these members. Its keys are values of Event.Site.
	Members map[string]memberset.Set `cbor:",omitempty"`
	// MemberName is the name of those members. A decision has only the name of an immobilized robot.
	MemberName string `cbor:",omitempty"`
	// ReceiptStates selects among the events of KindReceipt.
	ReceiptStates []string `cbor:",omitempty"`
}

// ForSite returns the filter for the log of site, whose events omit that site's name.
func (f *Filter) ForSite(site string) Filter {
	adapted := *f
	if f.Members != nil {
		adapted.Members = maps.Clone(f.Members)
		adapted.Members[""] = f.Members[site]
	}
	return adapted
}

// SelectEvents deletes the events that f does not select.
// It also deletes the other members from each event but a decision, whose robots belong together.
func (f *Filter) SelectEvents(events []Event) []Event {
	events = slices.DeleteFunc(events, func(event Event) bool { return !f.matchesMembers(&event) })
	for i := range events {
		if event := &events[i]; f.Members != nil && event.Decision == nil {
			event.Members = event.Members.Intersection(f.Members[event.Site])
		}
	}
	return events
}

func (f *Filter) matchesMembers(event *Event) bool {
	members := f.Members[event.Site]
	return f.Members == nil || members.Intersects(event.Members) ||
		event.Decision != nil && !members.IsEmpty() && (slices.ContainsFunc(event.Decision.Blockers, func(robot Blocker) bool { return members.Contains(robot.Member) }) ||
			slices.ContainsFunc(event.Decision.Overrides, func(robot Override) bool { return robot.Name == f.MemberName }))
}

func (f *Filter) overlapsInterval(earliest, latest Time) bool {
	return latest >= f.Since && (f.Until == 0 || earliest <= f.Until)
}

func (f *Filter) matchesEvent(event *Event) bool {
	return f.overlapsInterval(event.Time, event.Time) && (len(f.Kinds) == 0 || slices.Contains(f.Kinds, event.Kind)) &&
		(f.Message.Sender == "" || f.Message == event.Message) && f.matchesMembers(event) &&
		(event.Kind != KindReceipt || len(f.ReceiptStates) == 0 || slices.Contains(f.ReceiptStates, event.State))
}

// Query asks one voter for the first consecutive events that it has after a position.
type Query struct {
	After  Position
	Filter Filter
	// IsStream marks the frequent queries of a Stream. They are answered from memory if possible, and cause no write that they do not need.
	IsStream bool `cbor:",omitempty"`
}

// selectsEvent gives a stream the events that reveal a lost history, whatever its filter is.
func (q *Query) selectsEvent(event *Event) bool {
	return q.Filter.matchesEvent(event) || q.IsStream && (event.Position.Number == 1 || event.Kind == KindHistoryLost)
}

// Page answers a Query.
type Page struct {
	// Range is what the voter has examined. It is empty if the voter has nothing after Query.After.
	Range Range
	// Events has those after Query.After that match the filter. It is compressed, so the protocol core only copies it.
	Events []byte
	// IsTruncated is the voter's Usage.IsTruncated.
	IsTruncated bool
	// ReadFailure is not 0 if an I/O error made the voter skip events between Query.After and Range.
	ReadFailure ReadFailure `cbor:",omitempty"`
}

// ReadFailure classifies an I/O error.
type ReadFailure uint8

const (
	// mediaFailure may be permanent.
	mediaFailure ReadFailure = iota + 1
	// accessFailure, such as a lack of file descriptors, leaves the events intact.
	accessFailure
)

func (p *pageBuilder) recordReadError(err error) {
	switch {
	case err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || !p.examined.isEmpty():
	case store.IsMediaError(err):
		p.readFailure = max(p.readFailure, mediaFailure)
	default:
		p.readFailure = accessFailure
	}
}

// scannedFile reports its read errors to page.
type scannedFile struct {
	store.File
	page *pageBuilder
}

func (f scannedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.page.recordReadError(err)
	return count, err
}

type pageBuilder struct {
	Query
	examined     Range
	encoded      []byte
	scannedCount int
	readFailure  ReadFailure
}

// acceptsRange reports whether next continues the page, and the page has room.
func (p *pageBuilder) acceptsRange(next *Range) bool {
	return p.examined.isEmpty() || !next.Previous.After(p.After) && len(p.encoded) < maxPageBytes && p.scannedCount < maxScannedEvents
}

func (p *pageBuilder) markExamined(next Range) {
	p.examined.extendRange(next)
	p.After = next.Last
}

// readPage treats what it cannot read as absent, so that Merge takes it from another voter or reports a gap.
func (a *archive) readPage(query Query) *Page {
	page, files := pageBuilder{Query: query}, a.files
	var skipped Position
	for _, missing := range a.listSkippedEvents() {
		last := Position{Epoch: missing.before.Epoch, Number: missing.before.Number - 1}
		if missing.after.After(query.After) {
			files = slices.DeleteFunc(slices.Clone(files), func(f logFile) bool { return f.Last.After(missing.after) })
		} else if last.After(query.After) && last.After(skipped) {
			skipped = last
		}
	}
	for i := range files {
		switch next := &files[i]; {
		case !next.Last.After(page.After) || !page.acceptsRange(&next.Range):
		case page.Filter.overlapsInterval(next.Earliest, next.Latest):
			a.scanFile(next, &page)
		default:
			page.markExamined(next.Range)
		}
	}
	if !page.examined.isEmpty() && skipped.After(page.examined.Previous) {
		page.examined.Previous = skipped
	}
	return &Page{Range: page.examined, Events: compressEvents(page.encoded), IsTruncated: a.isTruncated, ReadFailure: page.readFailure}
}

func (a *archive) scanFile(auditFile *logFile, page *pageBuilder) {
	file, err := a.config.FS.Open(auditFile.name)
	if err != nil {
		a.config.Logger.Error("cannot open an audit file", "file", auditFile.name, "error", err)
		page.recordReadError(err)
		return
	}
	defer file.Close()
	if id := page.Filter.Message; id.Sender != "" {
		page.scannedCount += indexCostPerLookup
		if index := auditFile.readIndex(file); index != nil && !index.mayName(id) {
			page.markExamined(auditFile.Range)
			return
		}
	}
	for next := range auditFile.readBlocks(scannedFile{file, page}) {
		if !next.Range.Last.After(page.After) {
			continue
		}
		if !page.acceptsRange(&next.Range) {
			return
		}
		if page.addBlock(next) != nil {
			break
		}
	}
	if auditFile.Last.After(page.After) {
		a.config.Logger.Error("an audit file is damaged", "file", auditFile.name)
	}
}

func (p *pageBuilder) addBlock(next *block) error {
	if p.Filter.overlapsInterval(next.Range.Earliest, next.Range.Latest) {
		events, err := next.decodeEvents()
		if err != nil {
			return err
		}
		for i := range events {
			if events[i].Position.After(p.After) && p.selectsEvent(&events[i]) {
				p.encoded = appendCBOR(p.encoded, &events[i])
			}
		}
		p.scannedCount += len(events)
	}
	p.markExamined(next.Range)
	return nil
}
