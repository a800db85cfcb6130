package relay

import (
	"iter"

	"github.com/kernwick/kernwick/internal/relay/transfer"
)

// AllUploads yields the unfinished payloads that the device has asked for.
func (s *Session) AllUploads() iter.Seq[*transfer.Upload] { return s.uploads.All() }
