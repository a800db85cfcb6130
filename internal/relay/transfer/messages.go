package transfer

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// HandleMessage processes a message about a payload from the relay to which u uploads. It ignores any other message.
func (u *Uploads) HandleMessage(now monotonic.Time, from *link.Link, data []byte) (isHandled bool, err error) {
	switch messageType := wire.GetType(data); messageType {
	case wire.TypePull, wire.TypeReferablePull:
		return true, wire.Handle(data, wire.ReadPull, func(request wire.Pull) error {
			u.isToOtherSite = from.Peer().Site != u.payloads.config.Site
			if messageType == wire.TypeReferablePull && u.referPull(now, from, request) {
				request.Ranges = nil
			}
			return u.handlePull(request, func() { from.Send(link.Control, wire.PullRejection{Transfer: request.Transfer}.Append(nil)) })
		})
	case wire.TypePullRejection:
		return true, dispatchMessage(now, from, data, wire.ReadPullRejection, u.payloads.handleRejection)
	case wire.TypeReferral:
		return true, dispatchMessage(now, from, data, wire.ReadReferral, u.payloads.handleReferral)
	case wire.TypePullProgress:
		return true, dispatchMessage(now, from, data, wire.ReadPullProgress, u.payloads.handleProgress)
	case wire.TypeDeltaQuery:
		return true, wire.Handle(data, wire.ReadDeltaQuery, func(query wire.DeltaQuery) error { return u.payloads.handleDeltaQuery(now, from, query) })
	case wire.TypeDeltaAnswer:
		return true, dispatchMessage(now, from, data, wire.ReadDeltaAnswer, u.payloads.handleDeltaAnswer)
	default:
		return false, nil
	}
}

// dispatchMessage is wire.Handle for a handler that accepts every well-formed message.
func dispatchMessage[T any](now monotonic.Time, from *link.Link, data []byte, read func(*codec.Reader) T, handle func(monotonic.Time, *link.Link, T)) error {
	return wire.Handle(data, read, func(parsed T) error {
		handle(now, from, parsed)
		return nil
	})
}
