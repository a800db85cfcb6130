package fsm

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// BenchmarkConfirmedClosure applies a closure and its receipts from 629 robots in 17 facts. The first case records no receipts.
func BenchmarkConfirmedClosure(b *testing.B) {
	for _, priority := range []message.Priority{message.Normal, message.Safety} {
		b.Run(priority.String(), func(b *testing.B) {
			f := newSizedFixture(b, 1, 629)
			members := f.listAnsweringMembers()
			for b.Loop() {
				id := f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Priority = priority }))
				for group := range slices.Chunk(members, 38) {
					f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, group...))
				}
			}
		})
	}
}
