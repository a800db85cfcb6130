package inbox

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestDecoderThatHangsIsReportedAsAStall(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withDecoder(func(*message.Header, io.Reader) error { return nil }))
	f.RunFor(time.Second)
	if err := f.inbox.HandleMessage(f.Now, encodeOffer(newOffer(closures, 0, 1, 1))); err != nil || len(f.Jobs) != 1 {
		t.Fatalf("the offer gives the error %v and %d jobs, expected that of its decoder", err, len(f.Jobs))
	}
	f.Jobs = nil
	f.RunFor(2 * verdictTimeout)
	var symptom error
	if len(f.inbox.stalls.list) == 0 {
		symptom = errors.New("no stall is reported for a decoder that never returns")
	}
	knownbug.ExpectFailure(t, "J44", symptom)
}
