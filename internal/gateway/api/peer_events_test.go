package api

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestALateReceiptRepeatsTheRefusal(t *testing.T) {
	stream, site := &peerStream{eventStream: &eventStream{}, format: client.PeerRanges}, &siteState{site: "s00"}
	stream.appendChanges(site, &protocol.SiteEvents{Refusals: []protocol.Refusal{{Reason: protocol.ReasonExpired, Members: memberset.Of(1, 2, 3, 5)}}})
	stream.appendChanges(site, &protocol.SiteEvents{LateReceipt: memberset.Of(2)})
	const prefix = "event: peers\n" + `data: {"site":"s00","state":"refused","required":false,"reason":"expired",`
	expected := prefix + `"late_receipt":false,"applied":false,"ranges":[[1,3],[5,5]]}` + "\n\n" +
		prefix + `"late_receipt":true,"applied":false,"ranges":[[2,2]]}` + "\n\n"
	if actual := stream.batch.String(); actual != expected {
		t.Errorf("events are\n%sexpected\n%s", actual, expected)
	}
}

// BenchmarkPeerEvents encodes the stream of one site of 633 members: all pending, then delivered in 10 random batches.
func BenchmarkPeerEvents(b *testing.B) {
	siteRoster, changes := &roster.Roster{}, make([]protocol.SiteEvents, 11)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range memberset.Index(633) {
		siteRoster.Members = append(siteRoster.Members, roster.Member{Name: fmt.Sprintf("s00-robot-%04d", index)})
		changes[0].Targets.Add(index)
		changes[1+random.IntN(10)].Delivered.Add(index)
	}
	for _, format := range []client.PeerFormat{client.PeerNames, client.PeerRanges} {
		b.Run(string(format), func(b *testing.B) {
			stream := &peerStream{eventStream: &eventStream{}, format: format}
			for b.Loop() {
				stream.batch.Reset()
				site := &siteState{site: "s00", roster: siteRoster}
				for i := range changes {
					stream.appendChanges(site, &changes[i])
				}
			}
			b.ReportMetric(float64(stream.batch.Len()), "bytes/site")
		})
	}
}
