package consensus

import (
	"errors"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// maxAttachmentFetchCount allows one fetch for absent attachments, and one for those that then turn out to be unreadable.
const maxAttachmentFetchCount = 2

// ErrAttachmentsMissing is wrapped by the error of a Restorer that lacks attachments. At a start, that counts as a corrupt snapshot.
var ErrAttachmentsMissing = errors.New("attachments of the snapshot are missing")

// Attachments is implemented by a StateMachine whose snapshots refer to immutable data in other files,
// so that a snapshot neither writes nor transfers what is unchanged. PrepareCompaction makes that data durable.
type Attachments interface {
	// HasShrunk reports whether most of the last snapshot has moved to attachments. A start would repeat that work, so a new one is due.
	HasShrunk() bool
	// FinishSnapshot reports that the last Snapshot is durable.
	FinishSnapshot()
	// FinishRestore follows each PrepareRestore, once its Restorer has returned or will not run.
	FinishRestore()
	// FetchAttachments copies from the node source what the last Restorer lacked, and makes it durable.
	// It calls done once, never before it returns. It fails once isNeeded returns false.
	FetchAttachments(now monotonic.Time, source string, isNeeded func() bool, done func(monotonic.Time, error))
}

// noAttachments belongs to a StateMachine that never returns ErrAttachmentsMissing.
type noAttachments struct{ Attachments }

func (noAttachments) HasShrunk() bool { return false }
func (noAttachments) FinishSnapshot() {}
func (noAttachments) FinishRestore()  {}

func getAttachments(machine StateMachine) Attachments {
	if attachments, hasAttachments := machine.(Attachments); hasAttachments {
		return attachments
	}
	return noAttachments{}
}
