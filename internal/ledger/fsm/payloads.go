package fsm

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

// ListRetainedPayloads returns one digest for each reference of a message or a stored version.
func (s *State) ListRetainedPayloads() (digests []message.Digest, otherPageIDs []paging.ID) {
	return slices.Concat(s.Store.ListRetainedPayloads(), s.Artifacts.ListRetainedPayloads())
}

// TransferPayloads moves the references to payloads from this state to restored. Releasing last keeps those that both have.
func (s *State) TransferPayloads(restored *RestoredState) {
	restored.State.Artifacts.RetainPayloads()
	s.Store.TransferPayloads(restored.RestoredMessages)
	s.Artifacts.ReleasePayloads()
}
