package inbox

import (
	"errors"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// subscriptionFilePrefix and the sequence of a markerUnsubscribed record name an empty file, which makes
// that record count as markerSubscribed. It needs no data block, so a full disk can store it.
const subscriptionFilePrefix = "subscribed-"

func formatSubscriptionFileName(marker *store.Record) string {
	return subscriptionFilePrefix + strconv.FormatUint(marker.Sequence(), 10)
}

// storeSubscriptionFile creates the file if the log fails before the marker of a subscription is durable.
func (in *Inbox) storeSubscriptionFile() {
	marker := &in.subscriber.marker
	switch {
	case marker.outdated == nil:
	case marker.record != marker.outdated && in.log.IsDurable(marker.record):
		marker.outdated = nil
	case in.log.Err() != nil && in.log.IsDurable(marker.outdated):
		files, name := in.config.FS, formatSubscriptionFileName(marker.outdated)
		marker.outdated = nil
		var err error
		in.config.Submit(job.Job{Run: func() {
			var file store.File
			if file, err = files.Create(name); err == nil {
				err = errors.Join(file.Close(), files.SyncDirectory())
			}
		}, Finish: func(monotonic.Time) {
			if err != nil {
				in.config.Logger.Warn("cannot store the subscription, so a bare ID can withdraw handled messages after a restart", "error", err)
			}
		}})
	}
}

// removeSubscriptionFiles follows the recovery. It keeps the file of the last marker.
func (in *Inbox) removeSubscriptionFiles() {
	marker := &in.subscriber.marker
	for _, name := range marker.fileNames {
		if strings.HasPrefix(name, subscriptionFilePrefix) && (marker.record == nil || name != formatSubscriptionFileName(marker.record)) {
			_ = in.config.FS.Remove(name) // The next Open retries.
		}
	}
	marker.fileNames = nil
}
