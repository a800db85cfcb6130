package inbox

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// stream is the state of one sender.
type stream struct {
	sender message.Sender
	role   streamRole
	// index is that in streamTable.list, and isActive means that streamTable.active has the stream.
	index    int
	isActive bool
	// isInBase means that the last checkpoint omitted the stream, because its base has the same element.
	isInBase bool
	receiveState
	commitState
	claimState
	readState
	formerState
	lostEpochState
}

// streamRole says who consumes the entries of a stream.
type streamRole uint8

const (
	roleApplication streamRole = iota
	// The node consumes zone states, and the markers of a site's histories, which need only their receipts.
	roleZoneState
	roleMarker
)

// receiveState has the entries of a sender.
// Invariant: deleted <= getConfirmed() <= getResolved().
type receiveState struct {
	// pending has the messages after resolved, in order. Each is incomplete or waits for an earlier one.
	pending []*entry
	// gaps wait for an earlier message. They are stored only when they are resolved.
	gaps              []wire.Gap
	openTransferCount int
	decoderCount      int

	// backlog has the entries in (deleted, resolved], in order. The first confirmedCount are durable.
	backlog        []*entry
	confirmedCount int
	// deleted is the last entry that was committed and freed.
	deleted message.Serial

	// confirmedAt is when an entry last became durable.
	confirmedAt monotonic.Time
	// lastSafety is the last confirmed safety message.
	lastSafety message.Serial
	// lostThrough is the highest serial that was confirmed before a rewind.
	lostThrough message.Serial
	// lostGaps has the gaps that a rewind has dropped, and one for each corrupt safety message.
	lostGaps []wire.Gap
	// unretainedSafety is the end of the last Gap with wire.UnretainedDetail since the last rewind.
	unretainedSafety message.Serial

	// refetch is nil unless committed messages are being fetched. parent is nil except in refetch.queue.
	refetch *refetch
	parent  *stream

	// isDecoderUnavailable pauses decoding until entryWriter.decoderRetryAt.
	isDecoderUnavailable bool
	// isDecoderFailing means that the latest run of a decoder gave no verdict.
	isDecoderFailing bool
	// hasSafety means that a safety message has been pending since Open.
	hasSafety bool
	// isUnsynced means that resolver.unsynced has the stream.
	isUnsynced bool
}

// commitState is what the application has stated about a sender.
type commitState struct {
	// committed is the position of the last commit. It may be ahead of resolved, or behind deleted.
	committed message.Serial
	// durableCommitted is committed in the last durable checkpoint.
	durableCommitted message.Serial
	// lastHandled is the last entry that a commit since Open has passed as handled, or zero.
	lastHandled message.Serial
	// deferredSkips has the skips after committed that wait for the commit of an earlier entry. It is not stored.
	deferredSkips serialSet
	// stated has the application's ranges after getSettled().
	stated statement
	// handled has the deleted entries that it stated as Handled. A range also spans gaps and other nodes' sequences.
	handled serialSet
}

// claimState is what the node tells its relay about a sender. The Applied
// claims are the parts of the Delivered runs that are in handled, through durableDeleted.
type claimState struct {
	// runs are the outcomes through the last confirmed entry, oldest first.
	runs []receipt.Claim
	// baseRunsEnd is the serial through which the last kindCheckpoint has the same runs, apart from purged ones.
	// Any other change to those runs must reset it to zero.
	baseRunsEnd message.Serial
	// durableDeleted is deleted in the last durable checkpoint, and reportedDeleted is what the relay knows of it.
	durableDeleted, reportedDeleted message.Serial
	// unsentThrough is the end of the earlier runs that the replay has yet to send, or zero.
	unsentThrough message.Serial
	// needsReplay means that the relay has yet to get the last runs.
	needsReplay bool
}

// readState is the subscriber's progress in a sender's entries.
// Invariant: subscribed <= position, except after a failed read.
type readState struct {
	// subscribed is the position of the subscriber's cursor, and position the last entry that it has got since.
	subscribed, position message.Serial
	// awaited is zero unless the subscriber takes one entry per sender. The next one follows the commit of this.
	awaited message.Serial
	// notices are for the messages before subscribed that it has bypassed. They precede its next entry.
	notices []GapNotice
	// readFailure is nil unless a message waits to be read again.
	readFailure *readFailure
	// lastCritical is the last confirmed safety message or gap, unless the sender is reserved.
	lastCritical message.Serial
	// isReady and isCritical mean that subscriber.ready and subscriber.critical have the stream.
	isReady, isCritical bool
}

// entry is a message or a resolved gap. A long backlog consists of these, so it is small.
type entry struct {
	// serial is the last serial of a gap.
	serial, previous message.Serial
	// record is nil until a message is complete and decoded.
	record *store.Record
	// blob is nil if the record contains the payload.
	blob *payload.Blob
	// gap is nil for a message.
	gap *wire.Gap
	// arrival is nil once record is set.
	arrival *arrival
	// cached is the message for the subscriber, or nil if it has to be read from record.
	cached   *cachedMessage
	isSafety bool
	// isUrgent means that applyClass has chosen store.ClassUrgent.
	isUrgent bool
	// isRead means that a subscriber has got the entry since Open.
	isRead bool
	// isEmptyGap means that Next has omitted the entry, so no commit states it.
	isEmptyGap bool
	// isDeclined means that the first commit that passed the entry did not state it as only Handled.
	isDeclined bool
	// isInherited means that the entry was stored before an adoption, perhaps by another node.
	isInherited bool
	// lacksVerdict means that a decoder was unavailable or overdue for the message.
	lacksVerdict bool
}

// arrival is the state of a message that is being fetched or decoded.
type arrival struct {
	stream *stream
	header *message.Header
	// transferID is 0 unless a Want is open. lossCount is that of the blob when it was sent.
	transferID uint64
	lossCount  uint32
	phase      phase
	// delta is nil unless the open transfer is of a delta. needsWholePayload means that one has failed.
	delta             *deltaTransfer
	needsWholePayload bool
	// verdictDueAt is when a running decoder is overdue.
	verdictDueAt monotonic.Time
}

type phase uint8

const (
	// phaseFetching means that bytes of the payload are missing.
	phaseFetching phase = iota
	// phaseWaiting means that the payload is complete, and the decoder is busy or unavailable.
	phaseWaiting
	phaseDecoding
)

func (e *entry) isFetching() bool { return e.arrival != nil && e.arrival.phase == phaseFetching }

// getSerialBefore returns the end of the first count entries of the backlog.
func (s *stream) getSerialBefore(count int) message.Serial {
	if count == 0 {
		return s.deleted
	}
	return s.backlog[count-1].serial
}

// getResolved returns the serial through which every message is stored, refused or skipped.
func (s *stream) getResolved() message.Serial { return s.getSerialBefore(len(s.backlog)) }

// getConfirmed returns the durable part of getResolved.
func (s *stream) getConfirmed() message.Serial { return s.getSerialBefore(s.confirmedCount) }

// countReadable returns the number of entries that the application may get. Besides the durable ones, those are the
// ones that Open has found: an earlier start may have confirmed them, although a full disk cannot prove them durable.
func (s *stream) countReadable() int {
	if !s.recoveredThrough.After(s.getConfirmed()) {
		return s.confirmedCount
	}
	return countThrough(s.backlog, s.recoveredThrough)
}

// searchEntries returns the index of the first entry at or after serial, and whether it is at serial.
func searchEntries(entries []*entry, serial message.Serial) (int, bool) {
	return slices.BinarySearchFunc(entries, serial, func(e *entry, serial message.Serial) int { return e.serial.Compare(serial) })
}

// countThrough returns the number of entries at or before serial.
func countThrough(entries []*entry, serial message.Serial) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].serial.After(serial) })
}

// removeFirst removes count entries, in time that does not grow with a long
// remainder. A short remainder moves to the front, so that appends reuse the array.
func removeFirst(entries []*entry, count int) []*entry {
	const smallCount = 64
	switch {
	case count == len(entries) && cap(entries) > smallCount:
		return nil
	case len(entries) <= smallCount:
		return slices.Delete(entries, 0, count)
	}
	clear(entries[:count])
	return entries[count:]
}

// getFirstSequenceAfter returns where a range that starts at first in epoch continues after serial.
func getFirstSequenceAfter(serial message.Serial, epoch message.Epoch, first uint64) uint64 {
	if serial.Epoch == epoch {
		return max(first, serial.Sequence+1)
	}
	return first
}
