package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// recoverRecords loads the last checkpoint, then replays the entries in their
// order of arrival. Nothing but an unbroken chain of readable entries advances a
// stream, so a lost record is fetched again.
func (in *Inbox) recoverRecords(now monotonic.Time, records []*store.Record) {
	unused := in.recoverCommit(records)
	var committedPayloads []message.Digest
	recoverMessage := func(record *store.Record, body []byte) (isUsed bool, err error) {
		offer, err := parseMessage(body)
		if err != nil {
			return false, err
		}
		if in.retainCommittedPayload(&offer) {
			committedPayloads = append(committedPayloads, offer.Header.Digest)
		}
		return in.recoverMessage(record, &offer), nil
	}
	for _, record := range records {
		if record.Kind() == kindMessage && !in.recoverRecord(record, recoverMessage) ||
			record.Kind() == kindMissed && !in.recoverRecord(record, in.recoverMissed) ||
			record.Kind() == kindGap && !in.recoverRecord(record, in.recoverGap) {
			unused = append(unused, record)
		}
	}
	in.confirmDurableEntries(now)
	recoverRefetch := func(record *store.Record, body []byte) (bool, error) { return in.recoverRefetch(now, record, body) }
	for _, record := range records {
		if record.Kind() == kindRefetch && !in.recoverRecord(record, recoverRefetch) {
			unused = append(unused, record)
		}
	}
	for _, record := range unused {
		in.log.Release(record)
	}
	for _, digest := range committedPayloads {
		in.payloads.Delete(digest)
	}
	if in.log.Err() != nil {
		in.PrepareStorage(now)
	}
}

// PrepareStorage writes a checkpoint at once. After Open that creates the next
// segment, which the first message would otherwise have to wait for.
func (in *Inbox) PrepareStorage(now monotonic.Time) {
	in.commits.requestCheckpoint(now)
	in.requestSync(now)
}

func (in *Inbox) recoverRecord(record *store.Record, load func(*store.Record, []byte) (bool, error)) (isUsed bool) {
	body, err := in.log.Read(record, in.scratch)
	if err == nil {
		in.scratch = body
		isUsed, err = load(record, body)
	}
	if err != nil {
		in.config.Logger.Error("inbox record is unreadable", "kind", record.Kind(), "error", err)
	}
	return isUsed
}

// recoverCommit loads the last readable checkpoint and its last readable update, and returns the other records of those kinds.
func (in *Inbox) recoverCommit(records []*store.Record) (unused []*store.Record) {
	stored := &in.commits.checkpoints
	var updates []*store.Record
	for _, record := range slices.Backward(records) {
		switch kind := record.Kind(); {
		case kind == kindUpdate && stored.base == nil:
			updates = append(updates, record)
		case kind == kindUpdate, kind == kindCheckpoint && (stored.base != nil || !in.recoverRecord(record, in.recoverCheckpoint)):
			unused = append(unused, record)
		}
	}
	for _, record := range updates {
		if stored.update != nil || !in.recoverRecord(record, in.recoverUpdate) {
			unused = append(unused, record)
		}
	}
	return unused
}

func (in *Inbox) recoverCheckpoint(record *store.Record, body []byte) (isUsed bool, err error) {
	parsed, err := parseCheckpoint(body)
	if err == nil {
		in.commits.checkpoints.base, in.commits.checkpoints.baseChecksum = record, computeChecksum(body)
		in.loadCheckpoint(parsed, in.log.IsDurable(record))
	}
	return err == nil, err
}

func (in *Inbox) recoverUpdate(record *store.Record, body []byte) (isUsed bool, err error) {
	parsed, err := in.commits.checkpoints.parseUpdate(body)
	if err == nil {
		in.commits.checkpoints.update = record
		in.loadCheckpoint(parsed, in.log.IsDurable(record))
	}
	return err == nil, err
}

func (in *Inbox) loadCheckpoint(parsed checkpoint, isDurable bool) {
	for _, element := range parsed.senders {
		s := in.streams.findStream(element.sender)
		s.committed, s.deleted, s.released, s.runs = element.committed, element.deleted, element.released, element.runs
		if isDurable {
			s.applied, s.durableCommitted = s.deleted, s.committed
		}
	}
	in.commits.state = slices.Clone(parsed.state)
}

// retainCommittedPayload reports whether offer is of a deleted message whose payload is still in a segment, and then retains
// that payload for its deletion. It would otherwise count as an interrupted transfer, whose lifetime each start renews.
func (in *Inbox) retainCommittedPayload(offer *wire.Offer) bool {
	s, blob := in.streams.bySender[offer.Header.ID.Sender], in.payloads.Find(offer.Header.Digest)
	if s == nil || blob == nil || offer.Encoding != wire.Absent || offer.Header.ID.Serial.After(s.deleted) {
		return false
	}
	in.payloads.Retain(blob.Digest(), blob.Size())
	return true
}

func (in *Inbox) recoverMessage(record *store.Record, offer *wire.Offer) (isUsed bool) {
	header := offer.Header
	s := in.streams.findStream(header.ID.Sender)
	if s == nil || !s.isNeeded(header.ID.Serial, offer.Previous) {
		return false
	}
	stored := &entry{serial: header.ID.Serial, previous: offer.Previous, record: record, isRecovered: true, isSafety: header.Priority == message.Safety}
	if offer.Encoding == wire.Absent {
		if blob := in.payloads.Find(header.Digest); blob == nil || !blob.IsComplete() {
			return false
		}
		stored.blob = in.payloads.Retain(header.Digest, header.Size)
	}
	in.addPending(s, stored)
	in.resolveMessages(s)
	return true
}

// recoverGap drops a gap that follows a lost record. The relay repeats it.
func (in *Inbox) recoverGap(record *store.Record, body []byte) (isUsed bool, err error) {
	gap, err := parseGap(body)
	if err != nil {
		return false, err
	}
	s := in.streams.findStream(gap.Sender)
	if s == nil || gap.Previous != s.getResolved() {
		return false, nil
	}
	in.appendToBacklog(s, &entry{serial: getGapEnd(&gap), gap: &gap, record: record})
	in.resolveMessages(s)
	return true, nil
}

func (in *Inbox) resolveMessages(s *stream) {
	for isResolved := true; isResolved; {
		isResolved = in.resolveMessage(s)
	}
}
