package export

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
)

// sequenceChecker holds a writer and a reader to the order of records, and each payload to its digest.
type sequenceChecker struct {
	lastKind kind
	// next has the digest, size and offset of the part that must follow. Its offset is 0 between payloads.
	next        PayloadPart
	payloadHash hash.Hash
}

func (c *sequenceChecker) checkRecord(record Record) error {
	current := record.getKind()
	if current < c.lastKind || (current == kindHeader) != (c.lastKind == 0) {
		return fmt.Errorf("a record of kind %d follows one of kind %d", current, c.lastKind)
	}
	c.lastKind = current
	if part, isPart := record.(*PayloadPart); isPart {
		return c.checkPart(part)
	}
	return nil
}

func (c *sequenceChecker) checkPart(part *PayloadPart) error {
	if c.next.Offset == 0 {
		c.next, c.payloadHash = PayloadPart{Digest: part.Digest, Size: part.Size}, sha256.New()
	}
	if part.Digest != c.next.Digest || part.Size != c.next.Size || part.Offset != c.next.Offset ||
		len(part.Data) == 0 || len(part.Data) > min(MaxPartBytes, int(part.Size-part.Offset)) {
		return fmt.Errorf("payload %x has no valid part at offset %d", c.next.Digest, c.next.Offset)
	}
	c.payloadHash.Write(part.Data)
	if c.next.Offset += uint32(len(part.Data)); c.next.Offset < part.Size {
		return nil
	}
	if c.next.Offset = 0; Digest(c.payloadHash.Sum(nil)) != part.Digest {
		return fmt.Errorf("payload %x does not match its digest", part.Digest)
	}
	return nil
}

func (c *sequenceChecker) checkEnd() error {
	switch {
	case c.lastKind == 0:
		return errors.New("the header is missing")
	case c.next.Offset != 0:
		return fmt.Errorf("payload %x ends at offset %d of %d", c.next.Digest, c.next.Offset, c.next.Size)
	default:
		return nil
	}
}
