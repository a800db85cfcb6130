package fsm

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ListRetainedPayloads adds the references of the stored versions to those of the messages.
func (s *State) ListRetainedPayloads() (digests []message.Digest, otherPageIDs []paging.ID) {
	digests, otherPageIDs = s.Store.ListRetainedPayloads()
	return slices.Concat(digests, s.Artifacts.ListRetainedPayloads()), otherPageIDs
}

// TransferPayloads moves the references to payloads from this state to restored. Releasing last keeps those that both have.
func (s *State) TransferPayloads(restored *RestoredState) {
	restored.State.Artifacts.RetainPayloads()
	s.Store.TransferPayloads(restored.RestoredMessages)
	s.Artifacts.ReleasePayloads()
}
