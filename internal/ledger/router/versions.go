package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// serveStoreVersion has a majority of voters store a large version before the ledger orders it, as for a publish.
func (r *Router) serveStoreVersion(now monotonic.Time, hosted *hostedLedger, request *protocol.Request, version *protocol.StoreVersion,
	caller *link.Link, respond func(*protocol.Response),
) (cancel func()) {
	if version.Version.Size <= protocol.MaxInlinePayload {
		return hosted.replica.Submit(now, request, respond)
	}
	if err := hosted.replica.CheckVersion(request, version); err != nil {
		return rejectRequest(respond, err.Code, err.Parameter, err.Detail)
	}
	return r.startPublication(now, hosted, request, nil, caller, respond)
}

// addVersionData wraps respond, and fills the answer to query from the payload store.
func (r *Router) addVersionData(query *protocol.VersionQuery, respond func(*protocol.Response)) func(*protocol.Response) {
	return func(response *protocol.Response) {
		if part := response.VersionPart; part != nil && len(part.Data) == 0 && query.Offset < part.Version.Size {
			part.Data = make([]byte, min(part.Version.Size-query.Offset, protocol.MaxVersionPartBytes))
			blob := r.config.Payloads.Store().Find(part.Version.Digest)
			if blob == nil || !blob.IsComplete() || blob.CopyTo(part.Data, query.Offset) < len(part.Data) {
				rejectRequest(respond, protocol.Unavailable, "version", "leader "+r.config.Self.Name+" is still copying version "+part.Version.Name+" from the other voters")
				return
			}
		}
		respond(response)
	}
}
