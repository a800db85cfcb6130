package inbox

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// subscriptionFilePrefix and the sequence of a markerUnsubscribed record name an empty file, which makes
// that record count as markerSubscribed. It needs no data block, so a full disk can store it.
const subscriptionFilePrefix = "subscribed-"

// spareSubscriptionFileName is an empty file that is renamed if the disk cannot create one.
const spareSubscriptionFileName = "subscription.spare"

// subscriptionTimeout bounds the wait of the application for the storing of its subscription, since a disk may hang.
const subscriptionTimeout = time.Second

// IsStoringSubscription reports whether Next must wait, because the disk still says that no application has read the stored messages.
func (in *Inbox) IsStoringSubscription() bool {
	marker := &in.subscriber.marker
	return !marker.isOverdue && (marker.isCreatingFile || marker.outdated != nil && in.log.IsDurable(marker.outdated))
}

// checkSubscriptionTimeout returns when to call it again.
func (in *Inbox) checkSubscriptionTimeout(now monotonic.Time) monotonic.Time {
	marker := &in.subscriber.marker
	if !in.IsStoringSubscription() {
		return monotonic.Never
	}
	if marker.overdueAt == 0 {
		marker.overdueAt = now.Add(subscriptionTimeout)
	}
	if marker.isOverdue = now >= marker.overdueAt; marker.isOverdue {
		return monotonic.Never
	}
	return marker.overdueAt
}

func formatSubscriptionFileName(marker *store.Record) string {
	return subscriptionFilePrefix + strconv.FormatUint(marker.Sequence(), 10)
}

// storeSubscriptionFile creates the file if the log fails before the marker of a subscription is durable.
func (in *Inbox) storeSubscriptionFile() {
	marker := &in.subscriber.marker
	switch {
	case marker.outdated == nil || marker.isCreatingFile:
	case marker.record != marker.outdated && in.log.IsDurable(marker.record):
		marker.outdated = nil
	case in.log.Err() != nil && in.log.IsDurable(marker.outdated):
		files, name := in.config.FS, formatSubscriptionFileName(marker.outdated)
		marker.outdated, marker.isCreatingFile = nil, true
		var err error
		in.config.Submit(job.Job{Run: func() {
			if err = createEmptyFile(files, name); err != nil {
				err = files.Rename(spareSubscriptionFileName, name)
			}
			if err == nil {
				err = files.SyncDirectory()
			}
		}, Finish: func(monotonic.Time) {
			marker.isCreatingFile = false
			if err != nil {
				in.config.Logger.Warn("cannot store the subscription, so a bare ID can withdraw handled messages after a restart", "error", err)
			}
		}})
	}
}

func createEmptyFile(files store.FS, name string) error {
	file, err := files.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// removeSubscriptionFiles follows the recovery. It keeps the file of the last marker, and creates the spare one.
func (in *Inbox) removeSubscriptionFiles() {
	marker := &in.subscriber.marker
	for _, name := range marker.fileNames {
		if strings.HasPrefix(name, subscriptionFilePrefix) && (marker.record == nil || name != formatSubscriptionFileName(marker.record)) {
			_ = in.config.FS.Remove(name) // The next Open retries.
		}
	}
	if !slices.Contains(marker.fileNames, spareSubscriptionFileName) {
		_ = createEmptyFile(in.config.FS, spareSubscriptionFileName) // The next Open retries.
	}
	marker.fileNames = nil
}
