package audit

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// truncationMarker exists while Config.MaxBytes, and not Config.Retention, has deleted the last file.
	// It has that bound in decimal, or is empty if an earlier release wrote it.
	truncationMarker = filePrefix + "truncated"
	// earliestPlausibleTime is the start of 2020. An earlier time comes from a clock that was not set after a boot.
	earliestPlausibleTime Time = 1_577_836_800_000
)

// pruneFiles deletes the oldest files, but never the last.
func (a *archive) pruneFiles(now Time) error {
	expiredCount := a.countExpiredFiles(now)
	for totalBytes := a.getUsage().Bytes; len(a.files) > 1; a.files, expiredCount = a.files[1:], expiredCount-1 {
		oldest, isExpired := &a.files[0], expiredCount > 0
		if !isExpired && totalBytes <= a.config.MaxBytes {
			break
		}
		if !isExpired {
			a.config.Logger.Warn("the audit log exceeds max_audit_size, so events are deleted before the end of audit_retention",
				"max_audit_size", a.config.MaxBytes, "audit_retention", a.config.Retention, "deleted_through", oldest.Latest.ToUTC())
		}
		if err := a.config.FS.Remove(oldest.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		totalBytes, a.prunedThrough = totalBytes-oldest.size, oldest.Last
		if err := a.setTruncated(!isExpired); err != nil {
			return err
		}
	}
	return nil
}

func (a *archive) setTruncated(isTruncated bool) error {
	if isTruncated == a.isTruncated && !a.isBoundRaised {
		return nil
	}
	a.isTruncated, a.isBoundRaised = isTruncated, false
	if !isTruncated {
		return a.config.FS.Remove(truncationMarker)
	}
	return writeTruncationMarker(a.config.FS, a.config.MaxBytes)
}

func writeTruncationMarker(files store.FS, bound int64) error {
	marker, err := files.Create(truncationMarker)
	if err != nil {
		return err
	}
	_, err = marker.WriteAt(strconv.AppendInt(nil, bound, 10), 0)
	return errors.Join(err, marker.Sync(), marker.Close(), files.SyncDirectory())
}

// hasHigherBoundThanMarker reports whether Config.MaxBytes exceeds the bound that last deleted a file.
func (a *archive) hasHigherBoundThanMarker() bool {
	content, _ := store.ReadFile(a.config.FS, truncationMarker)
	bound, err := strconv.ParseInt(string(content), 10, 64)
	if err != nil {
		bound = a.getUsage().Bytes + 2*maxFileBytes // The log was at most one file below its bound.
	}
	return a.config.MaxBytes > bound
}

// countExpiredFiles counts a file only if both this node's clock, now, and the leader's agree, so that one wrong clock
// cannot delete the log on all voters. A file with a wrong time expires with the next plausible one, which is younger.
func (a *archive) countExpiredFiles(now Time) int {
	leaderTime := a.getLastFile().Latest
	expiredBefore := min(now, leaderTime) - Time(a.config.Retention.Milliseconds())
	var lowest Time
	if now >= earliestPlausibleTime {
		lowest = earliestPlausibleTime
	}
	var plausible []int
	for index, file := range a.files {
		if file.Latest >= lowest && file.Latest <= max(now, leaderTime) {
			plausible, lowest = append(plausible, index), file.Latest
		}
	}
	for _, index := range slices.Backward(plausible) {
		if !a.hasReachedRetention(a.files[index].Last) {
			continue // Its times may be from a clock that was behind.
		}
		// The file before a backward step of the clock stays, because only it shows that the next times are wrong.
		if latest := a.files[index].Latest; latest < expiredBefore && index+1 < len(a.files) && a.files[index+1].Latest >= latest {
			return index + 1
		}
	}
	return 0
}
