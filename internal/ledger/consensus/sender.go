package consensus

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// RunID identifies this run of the node. It changes at least with each start.
func (g *Group) RunID() uint64 { return g.replica.identity.id }

// ReadSender returns the RunID of the node that sent the message data, and the time on its clock.
func ReadSender(data []byte) (runID uint64, sentAt monotonic.Time, err error) {
	reader := codec.NewReader(data)
	_, header := readEnvelope(&reader)
	return header.fromID, header.sentAt, reader.Err()
}
