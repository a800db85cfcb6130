package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// commitNoticeDelay bounds how much later than the leader a follower learns of a commit.
const commitNoticeDelay = 10 * time.Millisecond

// commitNotices holds the appends without entries. The library sends one after each commit, which with its response
// doubles the messages of a round. No request waits for them, and on a busy group the next append makes them redundant.
type commitNotices struct {
	// held has at most one for each follower, by ascending dueAt.
	held []commitNotice
}

type commitNotice struct {
	message *pb.Message
	dueAt   monotonic.Time
}

// holdIfEmpty takes each message to another voter, and reports whether it kept it.
func (n *commitNotices) holdIfEmpty(now monotonic.Time, message *pb.Message) bool {
	if message.GetType() != pb.MsgApp {
		return false
	}
	isEmpty := len(message.GetEntries()) == 0
	switch index := slices.IndexFunc(n.held, func(held commitNotice) bool { return held.message.GetTo() == message.GetTo() }); {
	case index >= 0 && isEmpty:
		n.held[index].message = message
	case index >= 0:
		n.held = slices.Delete(n.held, index, index+1)
	case isEmpty:
		n.held = append(n.held, commitNotice{message: message, dueAt: now.Add(commitNoticeDelay)})
	}
	return isEmpty
}

func (n *commitNotices) getDeadline() monotonic.Time {
	if len(n.held) == 0 {
		return monotonic.Never
	}
	return n.held[0].dueAt
}

func (g *Group) sendDueCommitNotices(now monotonic.Time) {
	for notices := &g.leader.notices; now >= notices.getDeadline(); {
		g.sendRaftMessage(now, popFront(&notices.held).message)
	}
}
