package voterrecord

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func writeCharterFile[Content any](t *testing.T, files store.FS, content *Content) {
	encoded := protocol.EncodeCBOR(content)
	digest := message.ComputeDigest(encoded)
	storetest.WriteFile(t, files, charterFileName, append(digest[:], encoded...))
}

func requireRecord(t *testing.T, files store.FS, names []string, expected Record) {
	t.Helper()
	actual, err := Read(files, names)
	storetest.Require(t, err)
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("the record differs (-expected +actual):\n%s", difference)
	}
}

func TestRecordOfRuleVersion1NamesNoLiveLogAndLastsAsLongAsItsFiles(t *testing.T) {
	files, names, own := store.NewMemFS(), []string{"log3~raft.snapshot"}, history.Identity{Number: 2, ID: 7}
	released := Record{Standing: charter.Original, Charter: charter.Charter{History: own}, Latest: own, LogName: "log3", LogCount: 3}
	writeCharterFile(t, files, &released)
	expected := Record{Latest: own, Released: &released}
	requireRecord(t, files, names, expected)
	joined := expected.WithJoined(1)
	storetest.Require(t, Write(files, joined, expected))
	requireRecord(t, files, names, joined)
	joined.Released = nil
	requireRecord(t, files, []string{joined.LogName + "~raft.snapshot"}, joined)
}

func TestDamagedCharterNeverMakesAReleasedLogLive(t *testing.T) {
	files := store.NewMemFS()
	storetest.WriteFile(t, files, charterFileName, []byte("damaged"))
	released := &Record{Standing: charter.Stopped, LogName: "log3", LogCount: 3}
	requireRecord(t, files, []string{"log3~raft.snapshot"}, Record{Released: released})
	requireRecord(t, files, []string{"import07~raft.snapshot"}, Record{Released: &Record{Standing: charter.Stopped, LogName: "import07"}})
	requireRecord(t, files, []string{"log3~raft.snapshot", FormatLogName(1) + "~raft.snapshot"},
		Record{Standing: charter.Stopped, LogName: FormatLogName(1), LogCount: 1, Released: released})
}

func TestCharterOfALaterRuleVersionIsRefused(t *testing.T) {
	files := store.NewMemFS()
	writeCharterFile(t, files, &versionedRecord{RuleVersion: charter.CurrentRuleVersion + 1})
	if _, err := Read(files, nil); err == nil || !strings.Contains(err.Error(), "install the later release") {
		t.Fatalf("the error is %v, expected a refusal", err)
	}
}

func TestDamagedCharterKeepsTheLastAdoptedImport(t *testing.T) {
	files, record := store.NewMemFS(), Record{}
	storetest.WriteFile(t, files, FormatImportName(8)+"~raft.snapshot", nil) // No charter adopts this import.
	for i, importID := range []uint64{0, 9, 7, 0} {
		next := record.WithAccepted(&charter.Charter{ImportID: importID}, false)
		storetest.WriteFile(t, files, next.LogName+"~raft.snapshot", nil)
		storetest.Require(t, Write(files, next, record))
		storetest.Require(t, store.ReplaceFile(files, charterFileName, []byte("damaged")))
		names, err := files.List()
		storetest.Require(t, err)
		record = next
		requireRecord(t, files, names, Record{Standing: charter.Stopped, LogName: record.LogName, LogCount: i + 1})
	}
}
