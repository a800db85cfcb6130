package pagestore

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func openStore(t *testing.T, disk store.FS) (*Store, *storetest.Driver) {
	t.Helper()
	driver := storetest.NewDriver()
	opened, err := Open(store.Config{FS: disk, Name: "pages", Submit: driver.Submit})
	storetest.Require(t, err)
	driver.Advance = opened.Advance
	return opened, driver
}

func TestDurableViewHasExactlyThePagesThatSurviveAPowerLoss(t *testing.T) {
	disk := store.NewMemFS()
	pages, driver := openStore(t, disk)
	synced := pages.PutPage([]byte("synced"))
	driver.RunFor(2 * time.Second)
	unsynced := pages.PutPage([]byte("unsynced"))
	view := pages.NewView(true)
	defer view.Close()
	reopened, _ := openStore(t, disk.Crash(nil))
	for id, expected := range map[paging.ID]bool{synced: true, unsynced: false} {
		if view.HasPage(id) != expected || reopened.HasPage(id) != expected {
			t.Errorf("HasPage is %t for the view and %t after a power loss, expected %t", view.HasPage(id), reopened.HasPage(id), expected)
		}
	}
}

func TestPageLastsForTwoGenerationsAfterItsLastUse(t *testing.T) {
	pages, _ := openStore(t, store.NewMemFS())
	listed, rewritten, unused := pages.PutPage([]byte("listed")), pages.PutPage([]byte("rewritten")), pages.PutPage([]byte("unused"))
	for _, expected := range []bool{true, false} {
		pages.StartGeneration([]paging.ID{listed})
		pages.PutPage([]byte("rewritten"))
		pages.DropOldGenerations()
		if !pages.HasPage(listed) || !pages.HasPage(rewritten) || pages.HasPage(unused) != expected {
			t.Errorf("%d pages remain, and HasPage of the unused one is %t, expected %t", pages.CountPages(), pages.HasPage(unused), expected)
		}
	}
}

func TestDamagedPageIsNeverReturnedAndCanBeStoredAgain(t *testing.T) {
	disk, data := store.NewMemFS(), storetest.GenerateBytes(1, 100)
	pages, driver := openStore(t, disk)
	id := pages.PutPage(data)
	driver.RunFor(2 * time.Second)
	storetest.FlipBit(t, disk, data)
	if _, err := pages.GetPage(id); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("GetPage returned the error %v, expected ErrCorrupt", err)
	}
	pages.PutPage(data)
	if actual, err := pages.GetPage(id); !bytes.Equal(actual, data) {
		t.Errorf("GetPage returned %d bytes and the error %v after PutPage", len(actual), err)
	}
}

func TestPageOfAnUnreadableSectorReturnsAfterManyLaterSegments(t *testing.T) {
	const firstSegment = "pages-0000000000000001.log"
	disk := store.NewMemFS()
	pages, _ := openStore(t, disk)
	pages.PutPage(storetest.GenerateBytes(1, 10_000))
	id := pages.PutPage(storetest.GenerateBytes(2, 10_000))
	storetest.Require(t, pages.Close())
	intact := storetest.ReadFile(t, disk, firstSegment)
	disk.SetUnreadable(firstSegment, 15_000)
	// A start takes the older segments from their indexes.
	for index := range scannedSegmentCount + 1 {
		pages, driver := openStore(t, disk)
		pages.PutPage([]byte{byte(index)})
		driver.RunFor(2 * time.Second)
		storetest.Require(t, pages.Close())
	}
	storetest.WriteFile(t, disk, firstSegment, intact)
	if pages, _ = openStore(t, disk); !pages.HasPage(id) {
		t.Error("the page is lost, although its sector is readable again")
	}
}
