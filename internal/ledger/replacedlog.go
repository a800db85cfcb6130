package ledger

import (
	"bytes"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// PrepareReplacement makes the inline payloads of the log durable in the payload store.
// This voter's acknowledgement counted as a copy of each, and the source of a snapshot may lack them.
func (m machine) PrepareReplacement(proposals [][]byte, done func(monotonic.Time, error)) {
	if m.reopening.replacedPayloads == nil {
		m.reopening.replacedPayloads = map[message.Digest]message.Digest{}
	}
	for _, proposal := range proposals {
		logged, err := protocol.DecodeCBOR[fsm.Command](proposal)
		if err != nil || logged.Request == nil {
			continue
		}
		publish := logged.Request.AsPublish()
		if publish == nil || len(publish.Payload) == 0 {
			continue
		}
		key := message.ComputeDigest(proposal)
		if _, isRetained := m.reopening.replacedPayloads[key]; !isRetained {
			m.reopening.replacedPayloads[key] = publish.Digest
			m.config.Host.RetainPayload(publish.Digest, publish.Size, publish.Payload)
		}
	}
	m.config.Host.SyncPayloads(done)
}

// releaseReplacedPayloads waits until the replica is current, and so retains each payload that a message needs.
func (r *Replica) releaseReplacedPayloads(now monotonic.Time) {
	if len(r.reopening.replacedPayloads) == 0 || !r.group.GetProgress(now).IsCurrent {
		return
	}
	for _, digest := range r.listReplacedPayloads() {
		r.config.Host.ReleasePayload(digest)
	}
	r.reopening.replacedPayloads = nil
}

func (r *Replica) listReplacedPayloads() []message.Digest {
	return slices.SortedFunc(maps.Values(r.reopening.replacedPayloads), compareDigests)
}

func compareDigests(a, b message.Digest) int { return bytes.Compare(a[:], b[:]) }
