package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/distribution"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The operations on artifacts. Package distribution writes their answers.

func (r *Replica) newDistributor() *distribution.Distributor {
	return distribution.New(distribution.Config{
		State: r.state, CallLedger: r.config.Host.CallLedger, Propose: r.proposeCommand, DescribePresence: r.addPresence,
		GetConnection: r.getConnection, WallTime: r.config.WallTime,
		IsOverloaded: func(now monotonic.Time) bool { return r.leadership.admission.IsOverloaded(now, message.Bulk) },
	})
}

func (s submission) submitArtifactOperation() *protocol.Error {
	distributor := s.leadership.distributor
	answer := func(now monotonic.Time, response *protocol.Response) {
		distributor.WriteAnswer(now, s.request, response)
	}
	if !s.request.IsMutation() {
		return s.answerQuery(answer)
	}
	return s.proposeCommand(s.now, &fsm.Command{Request: s.request, MaxArtifactBytes: s.config.Limits.MaxArtifactBytes}, s.makeResultHandler(answer))
}

// CheckVersion spares the voters the transfer of a version that the ledger would refuse. It requires IsLeader.
func (r *Replica) CheckVersion(request *protocol.Request, version *protocol.StoreVersion) *protocol.Error {
	if _, err := protocol.PrepareRequest(request, r.config.Site, &r.config.Limits); err != nil {
		return err
	}
	return r.state.Artifacts.CheckVersion(version, r.config.Limits.MaxArtifactBytes)
}
