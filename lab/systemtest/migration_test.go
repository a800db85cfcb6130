package systemtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/migration"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// The operator's commands upgrade, backup and recover --from, in a simulated fleet.

// errNoRelease is the cause of a skip outside CI.
var errNoRelease = errors.New("the checkout lacks the Git history")

// converterDirectory is empty until buildConverter has run. TestMain removes it.
var converterDirectory string

var buildConverter = sync.OnceValues(func() (path string, err error) {
	if err := exec.CommandContext(context.Background(), "git", "cat-file", "-e", "a102d81a^{commit}").Run(); err != nil {
		return "", errNoRelease
	}
	if converterDirectory, err = os.MkdirTemp("", "converter"); err != nil {
		return "", err
	}
	path = filepath.Join(converterDirectory, relaydaemon.ConverterName)
	if output, err := exec.CommandContext(context.Background(), "../../packaging/converter/build", path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the converter: %w\n%s", err, output)
	}
	return path, nil
})

func requireConverter(t *testing.T) string {
	t.Helper()
	testtier.SkipUnlessFull(t)
	path, err := buildConverter()
	if errors.Is(err, errNoRelease) {
		testtier.SkipOutsideCI(t, err.Error())
	}
	requireNoError(t, err)
	return path
}

// diskConverter runs the real converter on a copy of the ledger files of a simulated disk.
type diskConverter struct {
	relaydaemon.Converter
	disk store.FS
}

func (c diskConverter) Convert(site string, settings protocol.TransferSettings, output io.Writer) (warnings string, err error) {
	if c.DataDirectory, err = os.MkdirTemp("", "converted"); err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.DataDirectory)) }()
	if err := copyToDirectory(c.disk, c.DataDirectory, ledgerfiles.IsLedgerFile); err != nil {
		return "", err
	}
	return c.Converter.Convert(site, settings, output)
}

func copyToDirectory(disk store.FS, directory string, isCopied func(name string) bool) error {
	names, err := disk.List()
	for _, name := range names {
		if isCopied(name) {
			content, readErr := store.ReadFile(disk, name)
			err = errors.Join(err, readErr, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
	}
	return err
}

// openMigration returns a session whose steps pass through gateway.
func (f *testFleet) openMigration(gateway, site string) *migration.Session {
	return &migration.Session{
		Site: site, ID: f.random.Uint64() | 1, Sleep: f.Run, Report: func(string, ...any) {},
		SendStep: func(step *protocol.Transfer) (*protocol.TransferResult, error) {
			response := f.tryCall(gateway, site, protocol.Request{Operation: step}, router.TransferStepTimeout+time.Second)
			switch {
			case response == nil:
				return nil, errors.New(gateway + " does not answer")
			case response.Err != nil:
				return nil, response.Err
			}
			return response.Transfer, nil
		},
	}
}

// tryBeginImported sends the charter for what session has prepared.
func (f *testFleet) tryBeginImported(gateway string, session *migration.Session, prepared *migration.Prepared) *protocol.Response {
	request := charter.Request{
		Kind: charter.Restore, MinNumber: migration.GetMinHistory(prepared.Summary),
		Import: &charter.Import{ID: session.ID, End: history.Position{Term: consensus.ImportedTerm, Index: consensus.ImportedIndex}},
	}
	if prepared.IsComplete {
		request.Kind = charter.Upgrade
	}
	return f.tryCall(gateway, session.Site, protocol.Request{Caller: "admin", Operation: &protocol.BeginHistory{Request: request}}, router.BeginHistoryTimeout)
}

func (f *testFleet) beginImported(session *migration.Session, prepared *migration.Prepared) *charter.Charter {
	f.t.Helper()
	response := f.tryBeginImported(f.selectGateway(session.Site), session, prepared)
	if response == nil || response.Err != nil {
		f.t.Fatalf("t=%v: the charter of %s is answered with %+v", f.Now(), session.Site, response)
	}
	session.Close()
	return response.Charter
}

func (f *testFleet) prepareUpgrade(site string, options migration.UpgradeOptions) (*migration.Session, *migration.Prepared, error) {
	session := f.openMigration(f.selectGateway(site), site)
	prepared, err := session.PrepareUpgrade(f.listNodes(site+"-gateway"), options)
	return session, prepared, err
}

func (f *testFleet) upgradeSites(sites ...string) {
	f.t.Helper()
	for _, site := range sites {
		session, prepared, err := f.prepareUpgrade(site, migration.UpgradeOptions{})
		requireNoError(f.t, err)
		f.beginImported(session, prepared)
	}
}

func (f *testFleet) writeBackup(site string) []byte {
	f.t.Helper()
	var backup bytes.Buffer
	session := f.openMigration(f.selectGateway(site), site)
	_, err := session.WriteBackup(f.findLeader(site), f.listNodes(site+"-gateway"), &backup)
	requireNoError(f.t, err)
	session.Close()
	return backup.Bytes()
}

func (f *testFleet) restoreBackup(site string, backup []byte) {
	f.t.Helper()
	session := f.openMigration(f.selectGateway(site), site)
	prepared, err := session.PrepareRestore(f.listNodes(site+"-gateway"), bytes.NewReader(backup))
	requireNoError(f.t, err)
	if len(prepared.LostPayloads) > 0 {
		f.t.Fatal(migration.DescribeLostPayloads(prepared.LostPayloads))
	}
	f.beginImported(session, prepared)
}
