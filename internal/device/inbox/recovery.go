package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// recovery rebuilds the parts of an Inbox from its log. It exists only during Open.
type recovery struct {
	*Inbox
	scratch []byte
	// superseded has the markers that a later one replaces.
	superseded []*store.Record
}

// recoverRecords loads the last checkpoint, then replays the entries in their
// order of arrival. Nothing but an unbroken chain of readable entries advances a
// stream, so a lost record is fetched again.
func (r *recovery) recoverRecords(now monotonic.Time, records []*store.Record) {
	unused := r.recoverCommit(records)
	var committedPayloads []message.Digest
	recoverMessage := func(record *store.Record, body []byte) (isUsed bool, err error) {
		offer, err := parseMessage(body)
		if err != nil {
			return false, err
		}
		if r.retainCommittedPayload(&offer) {
			committedPayloads = append(committedPayloads, offer.Header.Digest)
		}
		return r.recoverMessage(record, &offer), nil
	}
	loaders := map[byte]func(*store.Record, []byte) (bool, error){
		kindMessage: recoverMessage, kindGap: r.recoverGap, kindMissed: r.recoverMissed, kindAdoption: r.recoverAdoption, kindBase: r.bases.recoverBase, kindResult: r.results.recoverResult,
		kindSubscription: ignoreRecord, kindBypassed: ignoreRecord, kindClosedZones: ignoreRecord, kindStart: ignoreRecord,
	}
	for _, record := range records {
		if load := loaders[record.Kind()]; load != nil && !r.recoverRecord(record, load) {
			unused = append(unused, record)
		}
	}
	r.confirmDurableEntries(now)
	recoverRefetch := func(record *store.Record, body []byte) (bool, error) { return r.recoverRefetch(now, record, body) }
	for _, record := range records {
		if record.Kind() == kindRefetch && !r.recoverRecord(record, recoverRefetch) {
			unused = append(unused, record)
		}
	}
	for _, record := range append(unused, r.superseded...) {
		r.log.Release(record)
	}
	for _, digest := range committedPayloads {
		r.payloads.Delete(digest)
	}
	if r.log.Err() != nil {
		r.PrepareStorage(now)
	}
}

func ignoreRecord(*store.Record, []byte) (isUsed bool, err error) { return false, nil }

// PrepareStorage writes a checkpoint at once. After Open that creates the next
// segment, which the first message would otherwise have to wait for.
func (in *Inbox) PrepareStorage(now monotonic.Time) {
	in.commits.requestCheckpoint(now)
	in.syncs.requestSync(now)
}

func (r *recovery) recoverRecord(record *store.Record, load func(*store.Record, []byte) (bool, error)) (isUsed bool) {
	body, err := r.log.Read(record, r.scratch)
	if err == nil {
		r.scratch = body
		isUsed, err = load(record, body)
	}
	if err != nil {
		r.config.Logger.Error("inbox record is unreadable", "kind", record.Kind(), "error", err)
	}
	return isUsed
}

// recoverCommit loads the last readable checkpoint and its last readable update, and returns the other records of those kinds.
func (r *recovery) recoverCommit(records []*store.Record) (unused []*store.Record) {
	stored := &r.commits.checkpoints
	var updates []*store.Record
	for _, record := range slices.Backward(records) {
		kind := record.Kind()
		switch isUpdate := kind == kindUpdate || kind == kindRunUpdate || kind == kindCompleteUpdate; {
		case isUpdate && stored.base == nil:
			updates = append(updates, record)
		case isUpdate, kind == kindPadding, kind == kindCheckpoint && (stored.base != nil || !r.recoverRecord(record, r.recoverCheckpoint)):
			unused = append(unused, record)
		}
	}
	for _, record := range updates {
		if stored.update != nil || !r.recoverRecord(record, r.recoverUpdate) {
			unused = append(unused, record)
		}
	}
	return unused
}

func (r *recovery) recoverCheckpoint(record *store.Record, body []byte) (isUsed bool, err error) {
	parsed, err := parseCheckpoint(body)
	if err == nil {
		r.commits.checkpoints.base, r.commits.checkpoints.baseChecksum = record, computeChecksum(body)
		r.loadCheckpoint(parsed, r.log.IsDurable(record))
	}
	return err == nil, err
}

func (r *recovery) recoverUpdate(record *store.Record, body []byte) (isUsed bool, err error) {
	parsed, err := r.commits.checkpoints.parseUpdate(record.Kind(), body)
	if err == nil {
		r.commits.checkpoints.update = record
		r.loadCheckpoint(parsed, r.log.IsDurable(record))
	}
	return err == nil, err
}

func (r *recovery) loadCheckpoint(storedCheckpoint checkpoint, isDurable bool) {
	for _, element := range storedCheckpoint.senders {
		s := r.streams.findStream(element.sender)
		s.committed, s.deleted, s.handled, s.stated = element.committed, element.deleted, element.handled, element.stated
		s.runs = append(s.runs[:countRunsThrough(s.runs, element.baseRunsEnd)], element.runs...)
		if isDurable {
			s.durableDeleted, s.durableCommitted = s.deleted, s.committed
		}
	}
	r.commits.state = slices.Clone(storedCheckpoint.state)
}

// retainCommittedPayload reports whether offer is of a deleted message whose payload is still in a segment, and then retains
// that payload for its deletion. It would otherwise count as an interrupted transfer, whose lifetime each start renews.
func (r *recovery) retainCommittedPayload(offer *wire.Offer) bool {
	s, blob := r.streams.bySender[offer.Header.ID.Sender], r.payloads.Find(offer.Header.Digest)
	if s == nil || blob == nil || offer.Encoding != wire.Absent || offer.Header.ID.Serial.After(s.deleted) {
		return false
	}
	r.payloads.Retain(blob.Digest(), blob.Size())
	return true
}

func (r *recovery) recoverMessage(record *store.Record, offer *wire.Offer) (isUsed bool) {
	header := offer.Header
	s := r.streams.findStream(header.ID.Sender)
	if s == nil || !s.isNeeded(header.ID.Serial, offer.Previous) {
		return false
	}
	stored := &entry{serial: header.ID.Serial, previous: offer.Previous, record: record, isSafety: header.Priority == message.Safety}
	if offer.Encoding == wire.Absent {
		if blob := r.payloads.Find(header.Digest); blob == nil || !blob.IsComplete() {
			return false
		}
		stored.blob = r.payloads.Retain(header.Digest, header.Size)
	}
	// A state that waits for a lost predecessor is confirmed after Open, and must then be readable.
	if s.role == roleZoneState && r.zones.parseState(stored.serial, stored.readPayload(offer.Payload)) != nil {
		if stored.blob != nil {
			r.payloads.Delete(header.Digest)
		}
		return false
	}
	r.resolver.addPending(s, stored)
	r.resolver.resolveMessages(s)
	return true
}

// recoverGap drops a gap that follows a lost record. The relay repeats it.
func (r *recovery) recoverGap(record *store.Record, body []byte) (isUsed bool, err error) {
	gap, err := parseGap(body)
	if err != nil {
		return false, err
	}
	s := r.streams.findStream(gap.Sender)
	if s == nil || gap.Previous != s.getResolved() {
		return false, nil
	}
	r.resolver.appendToBacklog(s, &entry{serial: getGapEnd(&gap), gap: &gap, record: record})
	r.resolver.resolveMessages(s)
	return true, nil
}

// recoverRefetch resumes a refetch, unless its gap was lost or the checkpoint has its outcome. A lost run may have had that outcome too.
func (r *recovery) recoverRefetch(now monotonic.Time, record *store.Record, body []byte) (isUsed bool, err error) {
	offer, err := parseMessage(body)
	if err != nil {
		return false, err
	}
	header, serial := offer.Header, offer.Header.ID.Serial
	s := r.streams.bySender[header.ID.Sender]
	if s == nil || serial.After(s.getResolved()) || s.refetch != nil && s.refetch.hasOffer(serial) {
		return false, nil
	}
	if run := s.findRun(serial); run != nil && run.Outcome != receipt.Skipped || run == nil && !serial.After(s.deleted) {
		return false, nil
	}
	r.refetches.addRefetch(now, s, &entry{
		serial: serial, previous: offer.Previous, blob: r.payloads.Retain(header.Digest, header.Size), arrival: &arrival{header: header},
	}, record)
	return true, nil
}

// recoverMissed converts the gaps of the cursor. The next checkpoint has them.
func (r *recovery) recoverMissed(record *store.Record, body []byte) (isUsed bool, err error) {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		refusal := receipt.ReadClaim(&reader)
		if err := reader.Err(); err != nil {
			return false, err
		}
		if s := r.streams.findStream(refusal.Sender); s != nil && refusal.Outcome == receipt.Refused {
			s.stated.addRanges(Ranges{{Epoch: refusal.Epoch, First: refusal.First, Last: refusal.Last, Disposition: Missed}}, message.Serial{}, nil)
		}
	}
	r.commits.superseded = append(r.commits.superseded, record)
	return true, nil
}
