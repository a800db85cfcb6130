package kernwick

import (
	"fmt"
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
)

// ErrDecoderUnavailable is returned or wrapped by a decoder that cannot decide
// now. The message stays pending, and the node tries again.
var ErrDecoderUnavailable = inbox.ErrDecoderUnavailable

// Decoder decides, before the node sends its receipt, whether the program can
// use a message. If it returns an error or panics, the publisher sees
// refused(version) with that text, and the program gets a gap notice.
//
// Decoders run concurrently, and may see a message more than once, so they must
// have no effects. The payload is valid only during the call.
type Decoder func(*Message) error

// WithDecoder registers decode for contentType, which is "type/subtype" or
// "type/*". If several decoders match a message, the first one registered decides.
func WithDecoder(contentType string, decode Decoder) Option {
	run := func(header *message.Header, payload io.Reader) error {
		exported := exportMessage(header)
		exported.Payload = payload
		return decode(&exported)
	}
	return func(options *settings) error {
		options.Decoders = append(options.Decoders, daemon.Decoder{ContentType: contentType, Decode: run})
		return config.ValidateContentTypes([]string{contentType}, yamlfile.Position{})
	}
}

// requireDecoders keeps a node from confirming, without a verdict, a content type for which its configuration requires one.
func requireDecoders(contentTypes []string, decoders []daemon.Decoder) error {
	for _, contentType := range contentTypes {
		if !slices.ContainsFunc(decoders, func(decoder daemon.Decoder) bool { return identity.MatchContentType(decoder.ContentType, contentType) }) {
			return fmt.Errorf("socket_decoders lists %q, but an embedded node serves no socket: pass WithDecoder for that content type", contentType)
		}
	}
	return nil
}
