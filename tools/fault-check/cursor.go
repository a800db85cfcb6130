package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const maxRangeCount = 30

// cursorRange is a run of one sender's entries with the same epoch and statement.
type cursorRange struct {
	statement                   record.Statement
	epoch                       string
	firstSequence, lastSequence uint64
}

// cursor has the latest ranges of each sender, as docs/reference/device-api.md defines them.
type cursor map[string][]cursorRange

// addEntry extends a range across the sequences that targeted other devices.
func (c cursor) addEntry(h *record.Handoff) {
	ranges, next := c[h.Sender], cursorRange{h.Statement, h.Epoch, h.Sequence, h.Sequence}
	if next.statement == record.StatementGap {
		next.firstSequence = h.GapStart
	} else if last := len(ranges) - 1; last >= 0 && ranges[last].statement == next.statement && ranges[last].epoch == next.epoch {
		ranges[last].lastSequence = h.Sequence
		return
	}
	c[h.Sender] = append(ranges[max(0, len(ranges)-maxRangeCount+1):], next)
}

func (r cursorRange) formatElement(sender string) string {
	prefix := strings.ReplaceAll(sender, "/", "~") + "~" + r.epoch
	switch {
	case r.statement == record.StatementGap:
		return fmt.Sprintf("%s~0%d:%d", prefix, r.lastSequence, r.firstSequence)
	case r.statement == record.StatementOmitted:
		r.statement = record.StatementSkipped
		return r.formatElement(sender)
	case r.firstSequence == r.lastSequence:
		return fmt.Sprintf("%s~%d:%s=%[2]d", prefix, r.lastSequence, r.statement)
	}
	return fmt.Sprintf("%s~%d:%s=%d-%[2]d", prefix, r.lastSequence, r.statement, r.firstSequence)
}

// cursorRequest is the body of a commit or a subscription.
type cursorRequest struct {
	Cursor string `json:"cursor"`
	State  []byte `json:"state,omitempty"`
	IsSync bool   `json:"sync,omitempty"`
}

func (c cursor) buildRequest(isCommit bool) cursorRequest {
	var elements []string
	for _, sender := range slices.Sorted(maps.Keys(c)) {
		for _, r := range c[sender] {
			if !isCommit || r.statement != record.StatementOmitted {
				elements = append(elements, r.formatElement(sender))
			}
		}
	}
	return cursorRequest{Cursor: strings.Join(elements, ",")}
}
