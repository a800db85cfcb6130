package emulator

import (
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// discardSocket leaves only the emulator's own work to be measured.
type discardSocket struct{}

func (discardSocket) Receive(time.Time) ([]datagram.Datagram, error) { return nil, nil }
func (discardSocket) Send([]datagram.Datagram)                       {}
func (discardSocket) Sleep(time.Time)                                {}
func (discardSocket) Wake()                                          {}
func (discardSocket) Close() error                                   { return nil }

// BenchmarkSendToLeaf measures one datagram's monitoring, queues, copy and delay, in batches of 16.
func BenchmarkSendToLeaf(b *testing.B) {
	spec := parseTestScenario(b)
	spec.Sites[0].RadioBytesPerSecond = 1 << 40
	spec.Nodes[robot].Class.BytesPerSecond, spec.Nodes[robot].Class.BufferBytes = 1<<40, 1<<40
	spec.Nodes[gateway].Class.BytesPerSecond, spec.Nodes[robot].Class.Latency = 1<<40, time.Millisecond
	placements := make([]Placement, len(spec.Nodes))
	for index := range placements {
		placements[index].Address = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+index))
	}
	state, err := CreateSharedState(filepath.Join(b.TempDir(), "state"), spec, placements, SharedOptions{})
	if err != nil {
		b.Fatal(err)
	}
	transport := NewTransport(discardSocket{}, state, gateway, func(monotonic.Time) {})
	batch := make([]datagram.Datagram, 16)
	for index := range batch {
		batch[index] = datagram.Datagram{Address: placements[robot].Address, Data: testPayload}
	}
	b.ReportAllocs()
	for b.Loop() {
		transport.Send(batch)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(batch)), "ns/datagram")
}
