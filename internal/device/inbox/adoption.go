package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// adoptionMarker separates the entries that another node may have stored from later ones.
type adoptionMarker struct {
	// record is the last kindAdoption record, or nil.
	record *store.Record
	// isUnwritten means that the next checkpoint must be followed by a new record.
	isUnwritten bool
}

func (m *adoptionMarker) appendRecord(log *store.Log) {
	if m.isUnwritten {
		superseded := m.record
		m.record, m.isUnwritten = log.Append(kindAdoption, nil), false
		releaseRecords(log, superseded)
	}
}

func (r *recovery) recoverAdoption(record *store.Record, _ []byte) (isUsed bool, err error) {
	if r.adoption.record != nil {
		r.superseded = append(r.superseded, r.adoption.record)
	}
	r.adoption.record = record
	r.streams.visitEntries(func(recovered *entry) { recovered.isInherited = true })
	return true, nil
}

// IsAdoptionDurable reports whether the claims that BeginAdoption has dropped stay dropped after a restart.
func (in *Inbox) IsAdoptionDurable() bool {
	return !in.adoption.isUnwritten && in.log.IsDurable(in.adoption.record)
}

// dropInheritedClaims leaves only the claims for the messages that the application can still read.
func (in *Inbox) dropInheritedClaims(now monotonic.Time, s *stream) {
	runs := trimRuns(nil, s.runs, s.deleted)
	s.runs, s.baseRunsEnd, s.confirmedCount = nil, message.Serial{}, 0
	for _, run := range runs {
		run.Outcome, run.Detail = receipt.Skipped, ""
		s.runs = appendRun(s.runs, run)
	}
	s.stated, s.handled = statement{}, nil
	in.confirmStream(now, s)
}

// BeginAdoption follows Open for a directory without an owner, which may be a copy of another node's. The inbox
// then never confirms what was committed before. Each Attach also lists the newest uncommitted messages that the
// inbox holds now, as far as they fit: a relay ignores the node if one of them did not target it.
func (in *Inbox) BeginAdoption(now monotonic.Time) {
	table := &in.streams
	table.visitEntries(func(held *entry) { held.isInherited = true })
	for _, s := range table.list {
		if s.role == roleApplication { // Each start gets a new state.
			in.dropInheritedClaims(now, s)
		}
	}
	in.adoption.isUnwritten = true
	in.commits.requestCheckpoint(now)
	holders := slices.DeleteFunc(slices.Clone(table.list), func(s *stream) bool { return s.confirmedCount < 2 })
	for _, s := range holders {
		maxCount := max(0, maxAttachBytes-table.senderBytes) / len(holders) / estimateClaimBytes(s.sender)
		earlier := s.backlog[:s.confirmedCount-1] // The last entry is the sender's position.
		for _, held := range earlier[max(0, len(earlier)-maxCount):] {
			if held.gap == nil {
				table.adoptionIDs = append(table.adoptionIDs, message.ID{Sender: s.sender, Serial: held.serial})
			}
		}
	}
}

// EndAdoption makes each Attach list only the positions again.
func (in *Inbox) EndAdoption() { in.streams.adoptionIDs = nil }

// listAdoptionIDs omits an ID that does not precede its sender's position, as after a loss of stored data, because a relay could resume there.
func (t *streamTable) listAdoptionIDs() (ids []message.ID) {
	for _, id := range t.adoptionIDs {
		if t.bySender[id.Sender].getConfirmed().After(id.Serial) {
			ids = append(ids, id)
		}
	}
	return ids
}

// visitEntries calls visit for the resolved and the pending entries of all streams.
func (t *streamTable) visitEntries(visit func(*entry)) {
	for _, s := range t.list {
		for _, visited := range slices.Concat(s.backlog, s.pending) {
			visit(visited)
		}
	}
}
