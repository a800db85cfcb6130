package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// unacceptedPayloads has the payloads that a leader has staged and that no message retains, until the voters' pins end.
type unacceptedPayloads map[message.Digest]unacceptedPayload

type unacceptedPayload struct {
	size     uint32
	stagedAt monotonic.Time
}

func (u *unacceptedPayloads) recordStage(now monotonic.Time, publish *protocol.Publish) {
	if *u == nil {
		*u = unacceptedPayloads{}
	}
	(*u)[publish.Digest] = unacceptedPayload{size: publish.Size, stagedAt: now}
}

// trackPublish counts the payload of publish until the returned wrapper of respond sees its acceptance.
func (u *unacceptedPayloads) trackPublish(now monotonic.Time, publish *protocol.Publish, respond func(*protocol.Response)) func(*protocol.Response) {
	u.recordStage(now, publish)
	return func(response *protocol.Response) {
		if response.Err == nil {
			delete(*u, publish.Digest)
		}
		respond(response)
	}
}

// sumOtherBytes returns the size of the payloads other than excluded, and removes those whose pins have ended.
func (u *unacceptedPayloads) sumOtherBytes(now monotonic.Time, excluded message.Digest) (total uint64) {
	for digest, staged := range *u {
		if now.Sub(staged.stagedAt) > stageTimeout+maxPinDuration {
			delete(*u, digest)
		} else if digest != excluded {
			total += uint64(staged.size)
		}
	}
	return total
}
