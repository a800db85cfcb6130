package daemon_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// slowSyncFS delays and counts the syncs of the files that it creates.
type slowSyncFS struct {
	store.FS
	syncCount atomic.Int32
}

func (f *slowSyncFS) Create(name string) (store.File, error) {
	file, err := f.FS.Create(name)
	return slowSyncFile{file, f}, err
}

type slowSyncFile struct {
	store.File
	files *slowSyncFS
}

func (f slowSyncFile) Sync() error {
	time.Sleep(100 * time.Millisecond)
	defer f.files.syncCount.Add(1)
	return f.File.Sync()
}

func TestFirstEntryFollowsTheSyncOfItsSubscription(t *testing.T) {
	t.Parallel()
	const subscriptionTimeout = time.Second
	fleet, files := fleettest.Start(t, "{}"), &slowSyncFS{}
	device := startDevice(t, fleet, daemon.Options{WrapFS: func(inner store.FS) store.FS {
		files.FS = inner
		return files
	}})
	fleettest.RequireSuccess(t, device.TrackUnreadEntries())
	fleet.Publish(ledger.Publish{}, nil)
	fleet.WaitUntil("the message is stored", device.HasEntries)
	syncCount, subscribedAt := files.syncCount.Load(), time.Now()
	subscription, err := device.Subscribe(nil)
	fleettest.RequireSuccess(t, err)
	_, err = subscription.Next(fleet.Context)
	fleettest.RequireSuccess(t, err)
	if files.syncCount.Load() == syncCount && time.Since(subscribedAt) < subscriptionTimeout {
		t.Error("the application got a message that the disk still marks as unread")
	}
}
