package mqttbridge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kernwick/kernwick"
)

// widenNotice makes a gap notice cover the unread one that it replaces, since a broker retains one for each topic.
func (l *lane) widenNotice(entry kernwick.Entry) kernwick.Entry {
	if entry.Gap == nil {
		return entry
	}
	gap := *entry.Gap
	l.unreadGapStart = min(cmp.Or(l.unreadGapStart, gap.FirstSequence), gap.FirstSequence)
	if l.unreadGapStart < gap.FirstSequence {
		gap.FirstSequence = l.unreadGapStart
		gap.Detail = strings.TrimPrefix(gap.Detail+"; it includes earlier notices, whose reasons may differ", "; ")
	}
	entry.Gap = &gap
	return entry
}

// findTrailingGapStart returns the first sequence of the gap notices at the end of one sender's cursor, or 0.
func findTrailingGapStart(cursor kernwick.Cursor) (start uint64) {
	for _, element := range slices.Backward(strings.Split(cursor.String(), ",")) {
		var stated kernwick.Cursor
		if stated.UnmarshalText([]byte(element)) != nil || len(stated.Gaps()) == 0 {
			break
		}
		first := stated.Gaps()[0].GapStart
		start = min(cmp.Or(start, first), first)
	}
	return start
}
