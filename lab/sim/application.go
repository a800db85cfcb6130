package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"unique"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/checker"
)

// application does what the lab's real application does: it logs each entry,
// and recovers its cursor from that log, which no fault alters.
type application struct {
	// The logs share equal lines, so that a delivery costs one pointer.
	log               []unique.Handle[checker.Handoff]
	claims            []freshnessClaim
	cursor            inbox.Cursor
	isCommitScheduled bool
	// isDisabled leaves the inbox to a script.
	isDisabled bool
}

func (a *application) clone() application {
	return application{log: slices.Clone(a.log), cursor: maps.Clone(a.cursor), isDisabled: a.isDisabled}
}

func (a *application) start(p *process) {
	if a.isDisabled {
		return
	}
	a.isCommitScheduled = false
	if a.cursor == nil {
		a.cursor = inbox.Cursor{}
	} else {
		a.scheduleCommit(p)
	}
	p.engine.Inbox().Subscribe(a.cursor)
}

func (a *application) readEntries(p *process) {
	if a.isDisabled {
		return
	}
	source := p.engine.Inbox()
	for entry, found := source.Next(); found; entry, found = source.Next() {
		handoff, err := describeEntry(source, entry)
		if errors.Is(err, store.ErrCorrupt) {
			continue // The node fetches the message again, and then repeats it.
		} else if err != nil {
			panic(fmt.Errorf("read the payload of %s: %w", entry.ID(), err))
		}
		a.log = append(a.log, unique.Make(handoff))
		a.cursor[handoff.Sender] = a.cursor[handoff.Sender].Add(entry.GetRange())
		a.scheduleCommit(p)
	}
}

func (a *application) scheduleCommit(p *process) {
	if a.isCommitScheduled {
		return
	}
	a.isCommitScheduled = true
	p.scheduleAfter(commitDelay, func() {
		p.handleInput(func() {
			a.isCommitScheduled = false
			p.engine.Inbox().Commit(p.getTime(), a.cursor, nil, nil)
			p.engine.Inbox().SummarizeCursor(a.cursor)
		})
	})
}

// describeEntry computes the digest from the bytes that the application can read.
func describeEntry(source *inbox.Inbox, entry inbox.Entry) (checker.Handoff, error) {
	if gap := entry.Gap; gap != nil {
		return checker.Handoff{Sender: gap.Sender, IsGap: true, FirstSequence: gap.First, LastSequence: gap.Last, Reason: string(gap.Reason)}, nil
	}
	id, payload := entry.Header.ID, entry.Payload
	if payload == nil {
		payload = make([]byte, entry.Header.Size)
		byteCount, err := source.ReadPayload(id, 0, payload)
		if err != nil && !errors.Is(err, io.EOF) {
			return checker.Handoff{}, err
		}
		payload = payload[:byteCount]
	}
	return checker.Handoff{
		Sender: id.Sender, FirstSequence: id.Serial.Sequence, LastSequence: id.Serial.Sequence,
		ID: id.String(), Size: uint64(len(payload)), SHA256: message.ComputeDigest(payload).String(),
	}, nil
}
