package fsm

import (
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/results"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A snapshot is a sequence of length-prefixed frames: SnapshotHeader in CBOR, then
// one frame for each site, one for each recent message, one for each sender, and the order of expiry.
// Once the state has pages, each site's frame has a feed.Image, an archiveView is the last frame,
// and a delivery omits its sets if they are those of the previous message to that site.
const snapshotVersion = 5

// SnapshotHeader is the first frame of a snapshot.
type SnapshotHeader struct {
	Version      int                     `cbor:"Version"`
	Scalars      core.Scalars            `cbor:"Scalars"`
	Members      []members.MemberState   `cbor:"Members"`
	Nonces       []NonceResult           `cbor:"Nonces"`
	SiteCount    int                     `cbor:"SiteCount"`
	EntryCount   int                     `cbor:"EntryCount"`
	SenderCount  int                     `cbor:"SenderCount"`
	Zones        zones.ZoneTable         `cbor:"Zones,omitzero"`
	NonceFloors  [nonceClassCount]uint64 `cbor:"NonceFloors"`
	Resources    resourceTable           `cbor:"Resources,omitzero"`
	PurgedBefore ledgertime.Lower        `cbor:"PurgedBefore,omitempty"`
	Commits      permit.CommitLog        `cbor:"Commits"`
	Results      []*results.Record       `cbor:"Results,omitempty"`
	Artifacts    artifacts.Table         `cbor:"Artifacts,omitzero"`
}

// SnapshotView refers only to values that later commands do not modify.
type SnapshotView struct {
	header SnapshotHeader
	*messages.View
}

// CaptureSnapshot copies pointers only. Serialization happens in WriteSnapshot, on any goroutine.
func (s *State) CaptureSnapshot() *SnapshotView {
	view := &SnapshotView{View: s.CaptureMessages()}
	view.header = SnapshotHeader{
		Version: snapshotVersion, Scalars: s.Scalars, Members: slices.Clone(s.Members.States), Nonces: s.Nonces.listResults(),
		SiteCount: len(s.Sites), EntryCount: len(s.Entries), SenderCount: len(s.Senders), Zones: s.Zones.CloneTable(),
		NonceFloors: s.Nonces.floors, PurgedBefore: s.Nonces.purgedBefore, Resources: s.Nonces.resources.cloneTable(), Commits: s.Commits.Clone(), Results: s.Results.ListRecords(),
		Artifacts: s.Artifacts.CloneTable(),
	}
	return view
}

// WriteSnapshot may run on any goroutine.
func (v *SnapshotView) WriteSnapshot(destination io.Writer) error {
	return v.WriteFrames(destination, protocol.EncodeCBOR(&v.header))
}
