package audit

import (
	"strconv"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// ReadTruncationBytes returns the max_audit_size that has deleted the last file, 1 if the marker omits it, or 0 without a marker.
func ReadTruncationBytes(files store.FS) int64 {
	content, err := store.ReadFile(files, truncationMarker)
	if err != nil {
		return 0
	}
	bound, _ := strconv.ParseInt(string(content), 10, 64)
	return max(bound, 1)
}
