package relay

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestNewRelayOmitsEarlierPayloadsThatWaitBehindATransfer(t *testing.T) {
	f, closure := newFixture(t), message.Header{Priority: message.Safety, Size: smallSize}
	f.publish(closure, testMember)
	f.publish(message.Header{Priority: message.Bulk, Size: 2 * maxInlineBytes}, testMember)
	f.publish(closure, testMember)
	f.now = f.now.Add(time.Second)
	f.attach(0)
	f.publish(closure, testMember)
	f.expectSent("safety offer 1 after 0", "promoted offer 2 after 1", "safety offer 3 after 2", "safety offer 4 after 3")
	if f.inlineBytes != 2*smallSize {
		t.Errorf("%d inline bytes, expected the %d of messages 1 and 4", f.inlineBytes, 2*smallSize)
	}
}
