package local

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick"
)

// exclusion has the entries in (Previous, Last] that a commit may have skipped or omitted, and that no position may state as handled.
type exclusion struct {
	Previous kernwick.ID `json:"previous,omitzero"`
	Last     kernwick.ID `json:"last"`
	// IsRelease means that none of the entries is handled, whatever a stored cursor states.
	IsRelease bool `json:"release,omitempty"`
}

// listExclusions bounds what a commit or release of cursor can exclude after committed.
func listExclusions(cursor, committed kernwick.Cursor, isRelease bool) (exclusions []exclusion) {
	for _, last := range cursor.IDs() {
		excluded := exclusion{Last: kernwick.ID{Sender: last.Sender, Epoch: last.Epoch, Sequence: last.Sequence}, IsRelease: isRelease}
		for _, previous := range committed.Select(last.Sender).IDs() {
			excluded.Previous = kernwick.ID{Sender: last.Sender, Epoch: previous.Epoch, Sequence: previous.Sequence}
		}
		text, membership, _ := strings.Cut(cursor.Select(last.Sender).String(), membershipMark)
		if !isRelease && last.Skipped && text == last.String() && !strings.Contains(membership, ",") {
			excluded.Previous = kernwick.ID{Sender: last.Sender, Epoch: last.Epoch, Sequence: last.Sequence - 1}
		}
		if !committed.Covers(last) {
			exclusions = append(exclusions, excluded)
		}
	}
	return exclusions
}

// formatExcludedElements states as skipped what exclusions have of the element that ends at end. rest follows its keyword.
func formatExcludedElements(end kernwick.ID, rest string, exclusions []exclusion) (elements []string) {
	list, _, _ := strings.Cut(rest, membershipMark)
	membershipSuffix := rest[len(list):]
	if list = strings.TrimPrefix(list, "="); list == "" {
		list = strconv.FormatUint(end.Sequence, 10)
	}
	for part := range strings.SplitSeq(list, "+") {
		// The parser of the cursor has validated the list.
		firstText, lastText, _ := strings.Cut(part, "-")
		first, _ := strconv.ParseUint(firstText, 10, 64)
		last, _ := strconv.ParseUint(lastText, 10, 64)
		for _, excluded := range exclusions {
			if excluded.Last.Sender != end.Sender || excluded.Last.Epoch < end.Epoch || excluded.Previous.Epoch > end.Epoch {
				continue
			}
			start, skipped := first, kernwick.ID{Sender: end.Sender, Epoch: end.Epoch, Sequence: max(first, last)}
			if excluded.Last.Epoch == end.Epoch {
				skipped.Sequence = min(skipped.Sequence, excluded.Last.Sequence)
			}
			if excluded.Previous.Epoch == end.Epoch {
				start = max(start, excluded.Previous.Sequence+1)
			}
			if start <= skipped.Sequence {
				elements = append(elements, fmt.Sprintf("%s%s=%d-%d%s", skipped, skippedKeyword, start, skipped.Sequence, membershipSuffix))
			}
		}
	}
	return elements
}

// skipReleasedEntries returns a subscription's cursor with the released entries of exclusions as skipped.
// A program may have stored it before the release, which a wiped node no longer knows.
func skipReleasedEntries(cursor kernwick.Cursor, exclusions []exclusion) (result kernwick.Cursor, err error) {
	releases := slices.DeleteFunc(slices.Clone(exclusions), func(excluded exclusion) bool { return !excluded.IsRelease })
	if len(releases) == 0 {
		return cursor, nil
	}
	elements := splitElements(cursor.String())
	for _, element := range elements {
		idLength := strings.IndexAny(element+membershipMark, ":"+membershipMark)
		rest := strings.TrimPrefix(element[idLength:], handledKeyword)
		if end, err := kernwick.ParseID(element[:idLength]); err == nil && end.GapStart == 0 && !strings.HasPrefix(rest, ":") {
			elements = append(elements, formatExcludedElements(end, rest, releases)...)
		}
	}
	err = result.UnmarshalText([]byte(strings.Join(elements, ",")))
	return result, err
}
