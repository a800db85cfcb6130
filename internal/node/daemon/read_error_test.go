package daemon_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// failingReadFS fails the first reads of each inbox segment that has content.
type failingReadFS struct{ store.FS }

func (f failingReadFS) Open(name string) (store.File, error) {
	file, err := f.FS.Open(name)
	if err != nil || !strings.HasPrefix(name, "inbox-") {
		return file, err
	}
	return &failingReadFile{File: file}, nil
}

type failingReadFile struct {
	store.File
	readCount atomic.Int32
}

func (f *failingReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && f.readCount.Add(1) <= 3 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestStartKeepsMessagesWhoseFirstReadsFail(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	device := startDevice(t, fleet, daemon.Options{})
	subscription, err := device.Subscribe(nil)
	fleettest.RequireSuccess(t, err)
	fleet.Publish(protocol.Publish{}, nil)
	_, err = subscription.Next(fleet.Context)
	fleettest.RequireSuccess(t, err)
	fleettest.RequireSuccess(t, device.Close())
	fleettest.RequireSuccess(t, fleet.Gateway.Close())

	device = startDevice(t, fleet, daemon.Options{WrapFS: func(files store.FS) store.FS { return failingReadFS{files} }})
	fleettest.RequireSuccess(t, device.TrackUnreadEntries())
	if !device.HasEntries() {
		t.Error("the inbox has lost its uncommitted message")
	}
}

// failingListFS fails its first listings.
type failingListFS struct {
	store.FS
	listCount atomic.Int32
}

func (f *failingListFS) List() ([]string, error) {
	if f.listCount.Add(1) <= 3 {
		return nil, syscall.EIO
	}
	return f.FS.List()
}

func TestStartRepeatsAFailedListingOfTheDataDirectory(t *testing.T) {
	t.Parallel()
	files := &failingListFS{}
	startDevice(t, fleettest.Start(t, "{}"), daemon.Options{WrapFS: func(inner store.FS) store.FS {
		files.FS = inner
		return files
	}})
	if listCount := files.listCount.Load(); listCount <= 3 {
		t.Errorf("the node started after %d listings, all of which failed", listCount)
	}
}
