package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestDeviceFetchesPayloadsUntilItHasCaughtUp(t *testing.T) {
	f := newBacklogFixture(t, message.Normal, 1)
	header := message.Header{Priority: message.Normal, Size: smallSize}
	f.publish(header, testMember)
	f.now = f.now.Add(caughtUpAge)
	f.takeSent()
	// Message 2 is too young to be a backlog by itself, and messages 3 and 4 are new.
	for index, expectedBytes := range []int{0, smallSize} {
		f.confirm(1, uint64(index+1))
		header.Priority = message.Safety
		f.publish(header, testMember)
		f.takeSent()
		if f.inlineBytes != expectedBytes {
			t.Errorf("%d inline bytes after the receipt of message %d, expected %d", f.inlineBytes, index+1, expectedBytes)
		}
	}
}
