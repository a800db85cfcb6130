package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/relay/transfer"
)

// The targets of a message are frozen, so it stays retained while it has the version of an artifact for any of them. For
// the others a later message of its sender exists, and the relay treats it as expired. See journal/decisions/artifacts.md.

// isWithdrawn reports whether the device must get a gap in place of the message e.
func (c *cursor) isWithdrawn(e entry) bool {
	if e.isExpired || !artifact.IsSender(c.sender) {
		return e.isExpired
	}
	// A message without a subject only supersedes the earlier ones. The record of its expiry may not have arrived yet.
	return c.latest.After(e.serial) || c.purged.After(e.serial) || e.header != nil && e.header.Subject == ""
}

// cancelSupersededUploads follows a new message for the device.
func (s *Session) cancelSupersededUploads(now monotonic.Time, progress *cursor) {
	if s.uploads.Len() > 0 && artifact.IsSender(progress.sender) &&
		s.uploads.Cancel(func(upload *transfer.Upload) bool { return upload.ID.Sender == progress.sender }) {
		s.offerAgain(now, progress)
	}
}
