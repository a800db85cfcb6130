package fsm

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// goldenSnapshotPath has a whole snapshot and its pages. Releases with one charter.RuleVersion exchange snapshots, and open each other's.
// A change that cannot read it raises that version. Delete the file and its answers, and run the test twice to record them again.
const goldenSnapshotPath = "testdata/whole.snapshot"

// encodeGoldenState adds positions, a waiting start, a removal, an immobilization, a closed zone and late freezes to newGoldenArchive.
func encodeGoldenState(t *testing.T) []byte {
	f := newGoldenArchive(t)
	f.enableLapsing()
	frozen := f.mustPublish(ledgertest.NewPublish(remoteZone))
	f.freezeSite(frozen, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
	f.mustPublish(ledgertest.NewPublish(remoteZone))
	f.mustPublish(ledgertest.NewPublish("site=s01"))
	f.registerNextStartOfRobot0()
	for nonce, operation := range []protocol.Operation{
		&protocol.SetPositions{Positions: map[string][]string{"s00-robot-2": {"z0", "z1"}}, TTL: time.Minute},
		&protocol.Immobilize{Name: "s00-robot-1", Reason: "repair", Duration: time.Hour},
		&protocol.Remove{Name: "s00-robot-3"},
	} {
		f.mustSubmit(&protocol.Request{Nonce: uint64(100 + nonce), Operation: operation})
	}
	closing := &protocol.Request{Nonce: 200, Operation: &protocol.CloseZone{Zone: "z0", Holder: "door"}}
	closing, err := protocol.PrepareRequest(closing, f.SiteName, &f.limits)
	if err == nil {
		err = f.stampAndApply(&Command{Request: closing, Capacity: f.ComputeCapacity(&f.limits, message.Safety)}).Err
	}
	ledgertest.ExpectEqual(t, "error of the close", nil, err)
	view := f.CaptureSnapshot()
	data := codec.AppendBytes(nil, ledgertest.SerializeView(t, view))
	for _, id := range view.ListPages() {
		data = codec.AppendBytes(append(data, id[:]...), f.pages[id])
	}
	return data
}

func TestGoldenSnapshotKeepsItsBytesAndItsMeaning(t *testing.T) {
	data, err := os.ReadFile(goldenSnapshotPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, os.WriteFile(goldenSnapshotPath, encodeGoldenState(t), 0o600))
	}
	storetest.Require(t, err)
	f, reader := newFixture(t), codec.NewReader(data)
	snapshot := reader.Bytes()
	for reader.Len() > 0 && reader.Err() == nil {
		var id paging.ID
		for i := range id {
			id[i] = reader.Byte()
		}
		f.pages[id] = reader.Bytes()
	}
	storetest.Require(t, reader.Finish())
	decoded, err := f.decodeSnapshot(snapshot, &messages.View{})
	storetest.Require(t, err)
	f.State = decoded.FinishRestore()
	ledgertest.ExpectEqual(t, "snapshot of the restored state", snapshot, ledgertest.SerializeView(t, f.CaptureSnapshot()))

	var answers []byte
	list, _ := f.ListMessages(&protocol.ListQuery{})
	for _, status := range list.Messages {
		answers = fmt.Appendf(answers, "%s %s: %d targets, %d delivered, %d applied, %d refused, unresolved %v\n", status.ID, status.Outcome,
			status.Targets.Total, status.Targets.Delivered, status.Targets.Applied, status.Targets.Refused, status.Unresolved.Names)
	}
	for _, index := range ledgertest.AllRobots {
		member, state := f.Own.GetRoster().Members[index], &f.Members.States[index]
		answers = fmt.Appendf(answers, "%s: removed %t, zones %v, holder %d of %d, immobilized %t\n", member.Name, member.Removed, state.Zones,
			state.Lock.GetHolder(), state.Lock.Latest, state.Immobilization.IsActive(f.Stamp.Upper))
	}
	clearance, _ := f.ReadZoneClearance("z0", protocol.LevelDelivered, 1, f.Stamp.Upper, func(memberset.Index) bool { return false })
	for _, holder := range clearance.Holders {
		answers = fmt.Appendf(answers, "z0: closed by %s\n", holder.Name)
	}
	storetest.RequireGolden(t, goldenSnapshotPath+".txt", answers)
}
