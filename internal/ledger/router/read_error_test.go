package router

import (
	"maps"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestRunningGatewayOpensALedgerOnlyOnceItsReadsSucceed(t *testing.T) {
	f, disk, driver := newFixture(t), store.NewMemFS(), storetest.NewDriver()
	pages, _, err := store.Open(store.Config{FS: voterrecord.SelectFiles(disk, testSite), Name: voterrecord.FormatLogName(1) + "~history", Submit: driver.Submit})
	f.requireSuccess(err)
	pages.Append(1, []byte("page"))
	f.requireSuccess(pages.Close())
	readFiles := func() map[string]string {
		names, err := disk.List()
		f.requireSuccess(err)
		contents := map[string]string{}
		for _, name := range names {
			content, err := store.ReadFile(disk, name)
			f.requireSuccess(err)
			contents[name] = string(content)
		}
		return contents
	}
	stored := readFiles()
	f.router.config.FS, f.router.config.Submit, f.router.config.WallTime = disk, func(job.Job) {}, func() time.Time { return time.Unix(0, 0) }
	promoted := f.roster.CloneNextVersion()
	promoted.Voters = append(promoted.Voters, f.router.getOwnVoter())
	f.router.config.Directory.Update(promoted)
	disk.SetReadError(syscall.EIO)
	f.runFor(2 * store.UnreadableTimeout)
	disk.SetReadError(nil)
	if f.router.FindReplica(testSite) != nil || !maps.Equal(readFiles(), stored) {
		t.Fatal("the gateway opened the ledger or changed its files while all reads failed")
	}
	f.runFor(openRetryInterval)
	if f.router.FindReplica(testSite) == nil {
		t.Error("the gateway did not open the ledger after the reads had recovered")
	}
}
