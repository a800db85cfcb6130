package store

import "slices"

// memInode is the content of a file in the page cache and on the disk.
type memInode struct {
	data, durable memContent
	// dirty lists the unsynced writes.
	dirty []span
	// lost lists the writes of failed syncs. Their sectors never reach the disk again.
	lost []span
	// unreadable lists the bytes whose sectors fail every read.
	unreadable []span
}

type span struct{ start, end int }

// sharesSector reports whether s and other have bytes in the same sector.
func (s span) sharesSector(other span) bool {
	return s.start/sectorBytes*sectorBytes < other.end && other.start/sectorBytes*sectorBytes < s.end
}

func (n *memInode) clone() *memInode {
	return &memInode{
		data: n.data.clone(), durable: n.durable.clone(),
		dirty: slices.Clone(n.dirty), lost: slices.Clone(n.lost), unreadable: slices.Clone(n.unreadable),
	}
}

// writeBack applies to disk each dirty sector that is not lost and for which survives returns true.
func (n *memInode) writeBack(disk *memContent, survives func() bool) {
	for _, write := range n.dirty {
		for start := write.start / sectorBytes * sectorBytes; start < write.end; start += sectorBytes {
			if survives() && !slices.ContainsFunc(n.lost, span{start, start + 1}.sharesSector) {
				disk.extend(min(start+sectorBytes, n.data.size))
				disk.sectors[start/sectorBytes] = n.data.sectors[start/sectorBytes]
			}
		}
	}
}

func (n *memInode) simulateCrash(survives func() bool) *memInode {
	disk := n.durable.clone()
	n.writeBack(&disk, survives)
	if survives() {
		disk.extend(n.data.size) // The new length was written without its data.
	}
	return &memInode{data: disk, durable: disk.clone(), unreadable: slices.Clone(n.unreadable)}
}

type memSector [sectorBytes]byte

// memContent is the bytes of a file. Its sectors are immutable, so that copies share them, and nil if they are all zero.
type memContent struct {
	sectors []*memSector
	size    int
}

func (c *memContent) clone() memContent { return memContent{slices.Clone(c.sectors), c.size} }

// extend appends zeros up to size.
func (c *memContent) extend(size int) {
	c.size = max(c.size, size)
	c.sectors = append(c.sectors, make([]*memSector, (c.size+sectorBytes-1)/sectorBytes-len(c.sectors))...)
}

func (c *memContent) write(data []byte, offset int) {
	for c.extend(offset + len(data)); len(data) > 0; {
		var content memSector
		sector := &c.sectors[offset/sectorBytes]
		if *sector != nil {
			content = **sector
		}
		count := copy(content[offset%sectorBytes:], data)
		*sector = nil
		if content != (memSector{}) {
			*sector = new(content)
		}
		data, offset = data[count:], offset+count
	}
}

// read returns the number of bytes that it copied to buffer.
func (c *memContent) read(buffer []byte, offset int) (count int) {
	buffer = buffer[:max(0, min(len(buffer), c.size-offset))]
	for count < len(buffer) {
		position, content := offset+count, zeroBytes[:sectorBytes]
		if sector := c.sectors[position/sectorBytes]; sector != nil {
			content = sector[:]
		}
		count += copy(buffer[count:], content[position%sectorBytes:])
	}
	return count
}
