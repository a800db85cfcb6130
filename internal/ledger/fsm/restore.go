package fsm

import (
	"fmt"
	"io"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// RestoredState is a decoded snapshot. Only FinishRestore makes its state usable.
type RestoredState struct {
	State *State
	*messages.RestoredMessages
}

// FinishRestore makes the replaced state invalid.
func (r *RestoredState) FinishRestore() *State {
	r.TakeSharedValues()
	return r.State
}

// RestoreState reads what SnapshotView.WriteSnapshot wrote. It uses neither the observer nor the pages of config.
func RestoreState(source io.Reader, config Config, pages messages.PageReader, replaced *messages.View) (*RestoredState, error) {
	r, s := messages.NewRestorer(source), NewState(config)
	var header SnapshotHeader
	r.ReadFrames(1, func(reader *codec.Reader) { header = ReadSnapshotHeader(reader) })
	s.Scalars, s.Zones, s.Commits = header.Scalars, header.Zones, header.Commits
	s.Artifacts.Table = header.Artifacts
	counts := messages.FrameCounts{Sites: header.SiteCount, Entries: header.EntryCount, Senders: header.SenderCount}
	restored, err := r.RestoreMessages(s.Store, counts, pages, replaced)
	if err != nil {
		return nil, fmt.Errorf("ledger snapshot of site %s: %w", config.SiteName, err)
	}
	s.Members.RestoreStates(header.Members)
	for _, known := range header.Nonces {
		s.Nonces.AddResult(known)
	}
	s.Nonces.floors, s.Nonces.resources, s.Nonces.purgedBefore = header.NonceFloors, header.Resources, header.PurgedBefore
	for _, record := range header.Results {
		s.Results.PutRecord(record)
	}
	return &RestoredState{State: s, RestoredMessages: restored}, nil
}

// ReadSnapshotHeader parses the first frame of a snapshot, and fails reader for another format version.
func ReadSnapshotHeader(reader *codec.Reader) SnapshotHeader {
	header, err := protocol.DecodeCBOR[SnapshotHeader](reader.Rest())
	if err != nil {
		reader.Fail(err.Error())
		return SnapshotHeader{}
	}
	if header.Version != snapshotVersion {
		reader.Fail(fmt.Sprintf("format version %d is not supported; this release reads version %d", header.Version, snapshotVersion))
	}
	return *header
}

// SetRestoredAt follows a restore, after which this replica knows only that everything was committed before now.
func (s *State) SetRestoredAt(now monotonic.Time) {
	s.SetApplyTime(now)
	s.Commits.FinishRestore(now, permit.Time(s.Stamp.Lower))
	s.SetClosuresAppliedAt(now)
}
