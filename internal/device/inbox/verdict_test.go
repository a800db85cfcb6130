package inbox

import (
	"io"
	"testing"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// openInboxWithDecoder uses decoder for messages without a content type.
func openInboxWithDecoder(t *testing.T, decoder func(*message.Header, io.Reader) error) *fixture {
	return openInbox(t, store.NewMemFS(), func(config *Config) {
		config.FindDecoder = func(contentType string) func(*message.Header, io.Reader) error {
			if contentType != "" {
				return nil
			}
			return decoder
		}
	})
}

func TestGapReplacesAllMessagesThatWaitForAnUnavailableDecoder(t *testing.T) {
	f := openInboxWithDecoder(t, func(*message.Header, io.Reader) error { return ErrDecoderUnavailable })
	offers := newChain(closures, 1, 201)
	offers[200].Header.ContentType = "text/plain"
	f.sendOffers(offers...)
	f.sendGap(newGap(0, 1, 200))
	f.expectEntries("expired:1-200 201")
}

func TestGapReplacesTheMessagesOfDecodersThatNeverReturn(t *testing.T) {
	const hungCount = maxDecodersPerSender
	f := openInboxWithDecoder(t, func(*message.Header, io.Reader) error { return nil })
	f.inbox.config.Submit = func(job.Job) {}
	f.sendOffers(newChain(closures, 1, hungCount+1)...)
	f.inbox.config.Submit = f.Submit
	f.sendGap(newGap(0, 1, hungCount))
	f.RunFor(verdictTimeout - 1)
	f.expectEntries("")
	f.RunFor(1 + moreOffersDelay)
	f.expectEntries("expired:1-8 9")
}
