package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// The records of the log. Votes are not stored: they belong to a Raft ID, and no ID survives a restart.
const (
	// recordEntry holds the position, the previous entry's term, the entry type and the data.
	// It replaces any earlier record with the same or a higher index.
	recordEntry byte = iota + 1
	// recordState holds the term and a position that is known to be committed.
	recordState
)

// entryOverheadBytes is about the memory that an entry takes besides its data.
const entryOverheadBytes = 200

// storage holds the Raft log in memory and writes it to a store.Log. Memory
// is updated at once; syncedVersion tells how much of it is durable.
type storage struct {
	*raft.MemoryStorage
	log *store.Log

	term, vote, commit uint64
	snapshot           snapshotInfo
	// confState is what the next raft.RawNode starts with.
	confState *pb.ConfState

	stateRecord *store.Record
	// entryRecords[i] holds the entry at snapshot.index + 1 + i.
	entryRecords []*store.Record
	// changeEntries are the membership changes after the snapshot.
	changeEntries []*pb.Entry
	// entryBytes is the size of the entries after the snapshot.
	entryBytes int

	// hasLostEntries is described at Group.HasLostEntries.
	hasLostEntries bool

	// version counts the writes that need a sync.
	version, requestedVersion, syncedVersion uint64
}

// openStorage loads the entries that continue snapshot. A damaged log yields its intact prefix.
func openStorage(config *Config, snapshot snapshotInfo) (*storage, error) {
	log, records, err := store.Open(store.Config{
		FS: config.FS, Name: "raft", Submit: config.Submit, Logger: config.Logger,
		SegmentBytes: 4 << 20,
	})
	if err != nil {
		return nil, fmt.Errorf("open the Raft log: %w", err)
	}
	s := &storage{log: log}
	s.resetLog(snapshot)
	// A log has lost entries if it ends before its commit position, or before an entry that does not continue it.
	var committed, orphan position
	for _, record := range records {
		data, err := log.Read(record, nil)
		switch {
		case err == nil && record.Kind() == recordEntry && s.loadEntry(record, data):
		case err == nil && record.Kind() == recordState:
			reader := codec.NewReader(data)
			s.term, committed = max(s.term, reader.Uint()), readPosition(&reader)
			s.replaceStateRecord(record)
		default:
			if reader := codec.NewReader(data); err == nil && record.Kind() == recordEntry {
				orphan = readPosition(&reader)
			}
			log.Release(record)
		}
	}
	if s.hasEntry(committed) {
		s.commit = max(s.commit, committed.index)
	}
	last := s.getLast()
	s.term, s.hasLostEntries = max(s.term, last.term), committed.index > last.index || orphan.compare(last) > 0
	return s, nil
}

// loadEntry appends the entry of a record if it continues the log.
func (s *storage) loadEntry(record *store.Record, data []byte) bool {
	reader := codec.NewReader(data)
	at := readPosition(&reader)
	previous := position{term: reader.Uint(), index: at.index - 1}
	entry := &pb.Entry{Term: &at.term, Index: &at.index, Type: pb.EntryType(reader.Byte()).Enum(), Data: reader.Rest()}
	if reader.Err() != nil || at.index <= s.snapshot.index || !s.hasEntry(previous) ||
		validateEntries(at.index, []*pb.Entry{entry}) != nil {
		return false
	}
	s.addEntry(entry, record)
	return true
}

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)}, s.confState, nil
}

// Snapshot implements raft.Storage. The data is only the file size: the follower fetches the file.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{
		Data:     codec.AppendUint(nil, s.snapshot.size),
		Metadata: &pb.SnapshotMetadata{Term: new(s.snapshot.term), Index: new(s.snapshot.index)},
	}, nil
}

func (s *storage) getLast() position {
	return s.getPosition(s.snapshot.index + uint64(len(s.entryRecords)))
}

// getPosition requires an index from the snapshot's to the last.
func (s *storage) getPosition(index uint64) position {
	term, err := s.Term(index)
	mustSucceed(err)
	return position{term: term, index: index}
}

func (s *storage) hasEntry(at position) bool {
	term, err := s.Term(at.index)
	return err == nil && term == at.term
}

// canExtend reports whether this log can continue a replica that has committed up to at.
// If at is compacted here, that replica gets the snapshot, which replaces its whole state.
func (s *storage) canExtend(at position) bool {
	firstIndex, _ := s.FirstIndex()
	return at.index+1 < firstIndex || s.hasEntry(at)
}

// appendEntries writes entries, replacing those from the first one's index on.
func (s *storage) appendEntries(entries []*pb.Entry) {
	var header [40]byte
	for _, entry := range entries {
		prefix := appendPosition(header[:0], position{term: entry.GetTerm(), index: entry.GetIndex()})
		prefix = append(codec.AppendUint(prefix, s.getPosition(entry.GetIndex()-1).term), byte(entry.GetType()))
		s.addEntry(entry, s.log.Append(recordEntry, prefix, entry.GetData()))
		s.version++
	}
}

func (s *storage) addEntry(entry *pb.Entry, record *store.Record) {
	s.releaseEntries(int(entry.GetIndex()-s.snapshot.index-1), len(s.entryRecords))
	mustSucceed(s.Append([]*pb.Entry{entry}))
	s.entryRecords = append(s.entryRecords, record)
	if entry.GetType() != pb.EntryNormal {
		s.changeEntries = append(s.changeEntries, entry)
	}
	s.entryBytes += record.Size() + entryOverheadBytes
}

// releaseEntries drops entryRecords[start:end].
func (s *storage) releaseEntries(start, end int) {
	if start == end {
		return
	}
	s.changeEntries = slices.DeleteFunc(s.changeEntries, func(entry *pb.Entry) bool {
		offset := int(entry.GetIndex() - s.snapshot.index - 1)
		return start <= offset && offset < end
	})
	for _, record := range s.entryRecords[start:end] {
		s.entryBytes -= record.Size() + entryOverheadBytes
		s.log.Release(record)
	}
	s.entryRecords = slices.Delete(s.entryRecords, start, end)
}

// raiseTerm writes term if it is higher than the current one.
func (s *storage) raiseTerm(term uint64) {
	if term > s.term {
		s.term, s.vote = term, raft.None
		s.writeState()
	}
}

// writeState writes the term and the commit position. A change of the commit position alone rarely needs it.
func (s *storage) writeState() {
	s.replaceStateRecord(s.log.Append(recordState, appendPosition(codec.AppendUint(nil, s.term), s.getPosition(s.commit))))
	s.version++
}

func (s *storage) replaceStateRecord(record *store.Record) {
	if s.stateRecord != nil {
		s.log.Release(s.stateRecord)
	}
	s.stateRecord = record
}

// compactLog drops the entries that a durable snapshot covers. Up to retainedBytes of them
// stay in memory, so that a follower that lags a little does not need the snapshot.
func (s *storage) compactLog(snapshot snapshotInfo, retainedBytes int) {
	coveredCount := int(snapshot.index - s.snapshot.index)
	compactIndex := snapshot.index
	for _, record := range slices.Backward(s.entryRecords[:coveredCount]) {
		retainedBytes -= record.Size() + entryOverheadBytes
		if retainedBytes < 0 {
			break
		}
		compactIndex--
	}
	s.releaseEntries(0, coveredCount)
	s.snapshot, s.commit = snapshot, max(s.commit, snapshot.index)
	if firstIndex, _ := s.FirstIndex(); compactIndex >= firstIndex {
		mustSucceed(s.Compact(compactIndex))
	}
}

// resetLog drops every entry and continues after a durable snapshot.
func (s *storage) resetLog(snapshot snapshotInfo) {
	s.releaseEntries(0, len(s.entryRecords))
	s.snapshot, s.commit = snapshot, snapshot.index
	s.MemoryStorage = raft.NewMemoryStorage()
	metadata := &pb.SnapshotMetadata{Term: new(snapshot.term), Index: new(snapshot.index)}
	mustSucceed(s.ApplySnapshot(&pb.Snapshot{Metadata: metadata}))
}

func (s *storage) isSynced() bool { return s.syncedVersion == s.version }

// advanceLog requests a sync of new writes, again after a failed one, and drives the log.
func (s *storage) advanceLog(now monotonic.Time) monotonic.Time {
	if version := s.version; version > s.requestedVersion && s.log.Err() == nil {
		s.requestedVersion = version
		s.log.Sync(func(_ monotonic.Time, err error) {
			if err == nil {
				s.syncedVersion = max(s.syncedVersion, version)
			} else {
				s.requestedVersion = s.syncedVersion
			}
		})
	}
	return s.log.Advance(now)
}
