package local

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kernwick/kernwick"
)

const (
	// keptRangeCount bounds the part of a position that repeats the subscription's cursor, which
	// may be an earlier position, and the part for frames that a commit has passed.
	keptRangeCount = 32
	// maxFrameRunBytes bounds the part for all earlier frames. One element then stands for the rest.
	maxFrameRunBytes = maxDescriptionBytes / 2
	// membershipMark precedes the membership at the end of an element.
	membershipMark = "@"
)

// AdvanceCursor is kernwick.Cursor.Advance with a statement that names membership at once, unless that is empty.
func AdvanceCursor(cursor *kernwick.Cursor, id kernwick.ID, membership string) {
	var stated kernwick.Cursor
	if membership == "" || stated.UnmarshalText([]byte(kernwick.NewCursor(id).String()+membershipMark+membership)) != nil {
		cursor.Advance(id)
	} else {
		cursor.Merge(stated)
	}
}

// resolveCursor returns cursor with the earlier frames of its positions as handled, as far as keywords allows. builders have the omitted ones.
func resolveCursor(cursor *cursorText, keywords *readKeywords, builders []*positionBuilder) (resolved kernwick.Cursor, err error) {
	if !strings.Contains(cursor.text, readPrefix) {
		return cursor.Cursor, nil
	}
	elements := splitElements(cursor.text)
	for index, element := range elements {
		idText, keyword, rest, isResolved := keywords.cutKeyword(element)
		if !isResolved {
			continue
		}
		if elements[index] = idText + rest; strings.HasPrefix(rest, "=") {
			elements[index] = idText + ":handled" + rest
		}
		end, err := kernwick.ParseID(idText)
		if err != nil {
			return resolved, err
		}
		elements = append(elements, formatExcludedElements(end, rest, keywords.listInheritedExclusions(keyword))...)
		for _, builder := range builders {
			if builder != nil && keyword == builder.omissionKeyword {
				elements[index] = strings.Join(append(builder.listHandledElements(end), elements[index]), ",")
			}
		}
	}
	err = resolved.UnmarshalText([]byte(strings.Join(elements, ",")))
	return resolved, err
}

// cursorText is a cursor in a body. text is what it was parsed from, or empty.
type cursorText struct {
	kernwick.Cursor
	text string
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *cursorText) UnmarshalText(text []byte) error {
	c.text = string(text)
	return c.Cursor.UnmarshalText(text)
}

// formatSummary follows the commit of c. It names no membership unless the client has: a bridge
// or a receiver of an earlier release outlasts the upgrade of its node, and cannot parse one.
func (c *cursorText) formatSummary() string {
	if strings.Contains(c.text, membershipMark) {
		return c.String()
	}
	elements := splitElements(c.String())
	for index, element := range elements {
		elements[index], _, _ = strings.Cut(element, membershipMark)
	}
	return strings.Join(elements, ",")
}

// framePosition has the fields that only the frames of a subscription have.
type framePosition struct {
	// Position is the sender's part of a cursor that states the entry as handled, and the earlier frames with a read keyword.
	Position string `json:"position,omitempty"`
	// PreviousSequence is 0, or a sequence of the entry's epoch after which no earlier message targeted this node.
	PreviousSequence uint64 `json:"previous_sequence,omitempty"`
	// Membership is Node.Membership, for a program that builds its own cursor.
	Membership string `json:"membership,omitempty"`
}

// frameRun is a gap notice, or the consecutive frames of messages from firstSequence through end.
type frameRun struct {
	firstSequence uint64
	end           kernwick.ID
	keyword       string
}

func (r frameRun) formatElement(membership string) string {
	text := r.end.String() + r.keyword
	if r.end.GapStart > 0 {
		text = kernwick.NewCursor(r.end).String()
	} else if r.firstSequence < r.end.Sequence || r.keyword == handledKeyword {
		text += fmt.Sprintf("=%d-%d", r.firstSequence, r.end.Sequence)
	}
	return text + membershipMark + membership
}

const handledKeyword, skippedKeyword = ":handled", ":skipped"

// positionBuilder computes the positions of one subscription.
type positionBuilder struct {
	// start is the subscription's cursor without the elements that keywords resolves. startReads has those, by sender.
	start      kernwick.Cursor
	startReads map[string][]string
	keywords   *readKeywords
	// omissionKeyword is unique to the subscription. Its element also stands for the frames before it.
	omissionKeyword string
	membership      string
	getCommitted    func() (kernwick.Cursor, []byte)
	// isOnePerSender means that a commit can pass messages that get no frame, so frames may span such messages.
	isOnePerSender bool

	mutex sync.Mutex
	// frames has the uncommitted entries since start and the last committed ones, by sender. The last run is the highest.
	frames map[string][]frameRun
}

// newPositionBuilder keeps the elements with a read keyword unresolved, because a program may store the positions.
func newPositionBuilder(body *subscribeBody, keywords *readKeywords, membership string, getCommitted func() (kernwick.Cursor, []byte)) (*positionBuilder, error) {
	b := &positionBuilder{
		start: body.Cursor.Cursor, startReads: map[string][]string{}, frames: map[string][]frameRun{}, keywords: keywords,
		omissionKeyword: keywords.issueSubscriptionKeyword(), membership: membership, getCommitted: getCommitted, isOnePerSender: body.OnePerSender,
	}
	var others []string
	for _, element := range splitElements(body.Cursor.text) {
		idText, _, _, isResolved := keywords.cutKeyword(element)
		if id, err := kernwick.ParseID(idText); isResolved && err == nil {
			b.startReads[id.Sender] = append(b.startReads[id.Sender], element)
		} else {
			others = append(others, element)
		}
	}
	if len(b.startReads) == 0 {
		return b, nil
	}
	return b, b.start.UnmarshalText([]byte(strings.Join(others, ",")))
}

// addEntry returns the position of the next frame.
func (b *positionBuilder) addEntry(entry kernwick.Entry) framePosition {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	id, result := entry.ID, framePosition{Membership: b.membership}
	start, runs, keyword := b.start.Select(id.Sender), b.frames[id.Sender], skippedKeyword
	if !b.isOnePerSender {
		keyword = b.keywords.getKeyword()
		candidates := start.IDs()
		if len(runs) > 0 {
			candidates = append(candidates, runs[len(runs)-1].end)
		}
		for _, previous := range candidates {
			if previous.Epoch == id.Epoch && previous.Sequence < id.Sequence {
				result.PreviousSequence = max(result.PreviousSequence, previous.Sequence)
			}
		}
	}
	elements := slices.Concat(keepLastRanges(splitElements(start.String())), keepLastRanges(b.startReads[id.Sender]), b.formatRuns(runs))
	result.Position = strings.Join(append(elements, frameRun{id.Sequence, id, ""}.formatElement(b.membership)), ",")
	b.frames[id.Sender] = b.dropCommittedRuns(addFrame(runs, frameRun{id.Sequence, id, keyword}))
	return result
}

// formatRuns returns the elements of the last runs. If those exceed maxFrameRunBytes, the first is a message with omissionKeyword.
func (b *positionBuilder) formatRuns(runs []frameRun) (elements []string) {
	spareBytes := maxFrameRunBytes
	for _, run := range slices.Backward(runs) {
		if spareBytes > 0 {
			elements = append(elements, run.formatElement(b.membership))
			spareBytes -= len(elements[len(elements)-1]) + len(",")
		} else if run.end.GapStart == 0 && !b.isOnePerSender {
			run.keyword = b.omissionKeyword
			elements = append(elements, run.formatElement(b.membership))
			break
		}
	}
	slices.Reverse(elements)
	return elements
}

// listHandledElements states the frames through end as handled.
func (b *positionBuilder) listHandledElements(end kernwick.ID) (elements []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	covered := kernwick.NewCursor(end)
	for _, run := range b.frames[end.Sender] {
		if run.keyword = handledKeyword; covered.Covers(run.end) {
			elements = append(elements, run.formatElement(b.membership))
		}
	}
	return elements
}

func addFrame(runs []frameRun, added frameRun) []frameRun {
	if len(runs) == 0 {
		return append(runs, added)
	}
	id, last := added.end, runs[len(runs)-1]
	switch isRepeated := kernwick.NewCursor(last.end).Covers(id); {
	case isRepeated && id.GapStart > 0:
		return append(runs[:len(runs)-1], added, last)
	case isRepeated:
	case id.GapStart == 0 && last.end.GapStart == 0 && last.end.Epoch == id.Epoch && last.keyword == added.keyword:
		runs[len(runs)-1].end = id
	default:
		return append(runs, added)
	}
	return runs
}

func (b *positionBuilder) dropCommittedRuns(runs []frameRun) []frameRun {
	if len(runs) > keptRangeCount {
		committed, _ := b.getCommitted()
		for len(runs) > keptRangeCount && committed.Covers(runs[0].end) {
			runs = runs[1:]
		}
	}
	return runs
}

// keepLastRanges returns the elements, or their ends, that have the last keptRangeCount ranges.
func keepLastRanges(elements []string) []string {
	spareCount := keptRangeCount
	for index, element := range slices.Backward(elements) {
		parts := strings.Split(element, "+")
		if len(parts) > spareCount {
			prefix, _, _ := strings.Cut(element, "=")
			return append([]string{prefix + "=" + strings.Join(parts[len(parts)-spareCount:], "+")}, elements[index+1:]...)
		}
		if spareCount -= len(parts); spareCount == 0 {
			return elements[index:]
		}
	}
	return elements
}

func splitElements(text string) []string { return strings.Fields(strings.ReplaceAll(text, ",", " ")) }
