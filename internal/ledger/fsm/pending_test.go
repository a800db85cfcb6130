package fsm

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/pending"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// checkPendingMessages compares all pages of one robot's pending messages with the model.
func (m *archiveModel) checkPendingMessages(t *rapid.T) {
	const robot = 1
	for _, site := range []string{"s00", "s01"} {
		expected, actual := map[message.Sender][]uint64{}, map[message.Sender][]uint64{}
		for _, known := range m.messages {
			if peer := known.peers[peerKey{site, ledgertest.AllRobots[robot]}]; peer != nil && !known.isPurged && peer.State == protocol.PeerPending {
				expected[known.id.Sender] = append(expected[known.id.Sender], known.id.Serial.Sequence)
			}
		}
		for queries := []protocol.PendingQuery{{Peer: fmt.Sprintf("%s/%[1]s-robot-%d", site, robot), Limit: 2}}; len(queries) > 0; queries = queries[1:] {
			query := queries[0]
			lists, err := pending.ListMessages(m.archiving.Store, &query)
			if err != nil {
				t.Fatalf("query %+v: %v", query, err)
			}
			for _, list := range lists {
				if count := len(expected[list.Sender]); count < list.MinCount || count > list.MaxCount || len(list.Messages) > query.Limit {
					t.Fatalf("query %+v has the answer %+v, expected bounds around %d", query, list, count)
				}
				for _, listed := range list.Messages {
					actual[list.Sender] = append(actual[list.Sender], listed.Serial.Sequence)
				}
				if list.Next != nil {
					queries = append(queries, protocol.PendingQuery{Peer: query.Peer, Limit: query.Limit, Sender: list.Sender, After: *list.Next})
				}
			}
		}
		ledgertest.ExpectEqual(t, "pending sequences in "+site, expected, actual)
	}
}

// BenchmarkPendingMessages reads the first page for a robot that has missed 150 fleet-wide messages a second for ten minutes.
func BenchmarkPendingMessages(b *testing.B) {
	l := startSteadyLedger(b)
	for range 600 {
		l.runSecond()
	}
	home := l.Sites[0]
	absent := slices.Collect(home.Index.Live().Difference(l.present[0]).All())[0]
	present := slices.Collect(l.present[0].All())[0]
	for _, name := range []string{home.GetRoster().Members[absent].Name, home.GetRoster().Members[present].Name} {
		b.Run(name, func(b *testing.B) {
			var lists []protocol.PendingMessages
			for b.Loop() {
				lists, _ = pending.ListMessages(l.Store, &protocol.PendingQuery{Peer: home.Name + "/" + name})
			}
			maxCount := 0
			for _, list := range lists {
				maxCount += list.MaxCount
			}
			b.ReportMetric(float64(maxCount), "messages")
		})
	}
}
