package consensus

import (
	"math/rand/v2"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// newGroup connects the parts. Each one uses only parts that precede it. The only call back to the Group is renewIdentity.
func newGroup(now monotonic.Time, config *Config, stored *storage, snapshot restoredSnapshot, genesis []byte) *Group {
	g := &Group{
		machine: config.StateMachine, logger: config.Logger, random: rand.New(config.Random),
		openedAt: now, storage: stored, coldStart: &coldStart{},
	}
	electionState := &election{}
	g.replica = &replica{storage: g.storage, self: config.Self, applied: snapshot.position, appliedMembers: snapshot.members}
	g.jobs = &jobRunner{submit: config.Submit}
	g.peers = &peerTable{replica: g.replica, send: config.Send, penalty: &electionState.penalty}
	g.requests = &requestQueues{replica: g.replica}
	g.batcher = &appendBatcher{storage: g.storage, replica: g.replica, peers: g.peers}
	g.campaigner = &campaigner{random: g.random, storage: g.storage, replica: g.replica, peers: g.peers, election: electionState}
	g.followers = &followerTracker{replica: g.replica, peers: g.peers}
	g.holdings = &holdingsTracker{
		storage: g.storage, replica: g.replica, peers: g.peers, readHoldings: config.GetHoldings,
		sendReport: config.SendHoldings,
	}
	g.reconfigurer = &reconfigurer{
		logger: g.logger, storage: g.storage, replica: g.replica, peers: g.peers, campaigner: g.campaigner,
		followers: g.followers, holdings: g.holdings, maxSilentTickCount: demotionTickCount,
	}
	g.handover = &handover{
		logger: g.logger, storage: g.storage, replica: g.replica, peers: g.peers,
		batcher: g.batcher, campaigner: g.campaigner, followers: g.followers, reconfigurer: g.reconfigurer,
	}
	g.snapshots = &snapshotter{
		machine: g.machine, files: config.FS, logger: g.logger, storage: g.storage,
		replica: g.replica, jobs: g.jobs, campaigner: g.campaigner, followers: g.followers,
		thresholdBytes: config.SnapshotThresholdBytes, genesisVoters: config.Voters, genesis: genesis, installLoaded: snapshot.install,
	}
	g.snapshotServer = &snapshotServer{
		files: config.FS, logger: g.logger, storage: g.storage, jobs: g.jobs,
		peers: g.peers, snapshots: g.snapshots,
	}
	g.downloader = &downloader{
		machine: g.machine, files: config.FS, storage: g.storage, replica: g.replica,
		jobs: g.jobs, peers: g.peers, snapshots: g.snapshots,
	}
	g.statuses = &statusExchange{
		storage: g.storage, replica: g.replica, peers: g.peers, campaigner: g.campaigner,
		snapshots: g.snapshots, coldStart: g.coldStart,
	}
	g.resumer = &resumer{
		logger: g.logger, random: g.random, storage: g.storage, replica: g.replica,
		peers: g.peers, campaigner: g.campaigner, snapshots: g.snapshots, statuses: g.statuses,
		coldStart: g.coldStart, baseTerm: config.History.BaseTerm(), founding: config.Founding, renewIdentity: g.renewIdentity,
	}
	return g
}
