package ledger

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Host is what a Replica needs from the node that runs it. OpenReplica may
// already call RetainPayload and ReleasePayload.
type Host interface {
	// SendToVoter sends at most about 1 MiB, best effort, in order unless the link breaks. It does not retain data.
	SendToVoter(name string, isBulk bool, data []byte)
	// RetainPayload is called once for each retained message. inline is the
	// payload if the log entry carried it, and nil on restore from a snapshot.
	RetainPayload(digest message.Digest, size uint32, inline []byte)
	// ReleasePayload undoes one RetainPayload.
	ReleasePayload(digest message.Digest)
	// SyncPayloads must succeed before log entries with inline payloads are compacted.
	SyncPayloads(done func(now monotonic.Time, err error))
	// HandleFeedChange reports that the feed for a target site grew or was replaced.
	HandleFeedChange(site string)
	// CallLedger sends request to the ledger of another site until it is answered or cancelled. It may call respond before it returns.
	CallLedger(now monotonic.Time, site string, request *protocol.Request, respond func(monotonic.Time, *protocol.Response)) (cancel func())
}

// ReplicaConfig configures one voter's replica of one site's ledger.
type ReplicaConfig struct {
	// Site is the ledger's site, and Self the name of this node.
	Site, Self string
	// Rosters has the newest known roster of every site.
	Rosters  []*roster.Roster
	FS       store.FS
	Submit   job.Submit
	Random   *rand.ChaCha8
	WallTime func() time.Time
	Logger   *slog.Logger
	Limits   protocol.Limits
	Host     Host
	// ChecksInvariants makes the replica panic at the first command after which its state is inconsistent. It is for tests
	// and the simulator: each check visits every member and closed zone. See journal/decisions/ledger-packages.md.
	ChecksInvariants bool
	// CanRetainBacklog pauses the references to the payloads of a restored archive while it is false. It may be nil.
	CanRetainBacklog func() bool
	// GetPayloadHoldings says which of the retained payloads are durable. Nil means all.
	GetPayloadHoldings func() consensus.Holdings
}

// Presence is what one relay sees of the site's members. Each relay reports about once a second.
type Presence struct {
	Relay                                  string
	Connected, StorageFailed, Transferring memberset.Set
	Stalls                                 []wire.MemberStalls
}
