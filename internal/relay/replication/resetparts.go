package replication

import (
	"fmt"
	"maps"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// resetParts collects the wire.ResetPart messages of one relay until its next Reset.
type resetParts struct {
	key        wire.FeedKey
	tombstones feed.LastSerials
	byteCount  uint64
}

// addPart takes a part whose message has byteCount bytes.
func (p *resetParts) addPart(part wire.ResetPart, byteCount int, maxBytes uint64) error {
	if p.tombstones == nil {
		p.key, p.tombstones = part.Key, feed.LastSerials{}
	}
	p.byteCount += uint64(byteCount)
	if p.byteCount > maxBytes {
		return fmt.Errorf("the tombstones of the feed from site %s exceed max_message_memory of %d bytes", part.Key.Origin, maxBytes)
	}
	maps.Copy(p.tombstones, part.Tombstones)
	return p.checkKey(part.Key)
}

// completeReset moves the collected tombstones to reset.
func (p *resetParts) completeReset(reset *wire.Reset) error {
	if p.tombstones == nil {
		return nil
	}
	err := p.checkKey(reset.Key)
	maps.Copy(p.tombstones, reset.Base.Tombstones)
	reset.Base.Tombstones, *p = p.tombstones, resetParts{}
	return err
}

func (p *resetParts) checkKey(key wire.FeedKey) error {
	if key != p.key {
		return fmt.Errorf("a Reset of feed %v interrupts that of feed %v", key, p.key)
	}
	return nil
}
