package spool

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// BenchmarkStoreBatch stores the state after one message, without a disk. Each of the other senders has had one message before.
func BenchmarkStoreBatch(b *testing.B) {
	for _, senderCount := range []int{1, 100, 1000, 3000} {
		b.Run(fmt.Sprint(senderCount), func(b *testing.B) {
			var stored stateStore
			files := store.NewMemFS()
			_, err := stored.loadState(b.TempDir())
			testcheck.RequireNoError(b, err)
			testcheck.RequireNoError(b, stored.openFiles(files))
			storeMessage := func(sender, sequence int) {
				id := kernwick.ID{Sender: fmt.Sprint("s00/application-", sender), Epoch: 1, Sequence: uint64(sequence)}
				testcheck.RequireNoError(b, stored.renewBase(files))
				testcheck.RequireNoError(b, stored.storeBatch([]kernwick.ID{id}, ""))
			}
			for sender := range senderCount {
				storeMessage(sender, 1)
			}
			for sequence := 2; b.Loop(); sequence++ {
				storeMessage(0, sequence)
			}
		})
	}
}
