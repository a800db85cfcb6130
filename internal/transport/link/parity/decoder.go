package parity

import "fmt"

// keptPieceCount covers two groups, whose datagrams may overtake each other.
const keptPieceCount = 2 * (ShardCount + RowCount)

// piece is a row of group, or stream bytes at group.Offset if group.Length is 0.
type piece struct {
	group    Group
	rowIndex int
	data     []byte
}

// Decoder restores groups from the last pieces of one stream. The stream's own retransmission repairs what it cannot.
// The zero value is ready.
type Decoder struct {
	pieces    [keptPieceCount]piece
	nextIndex int
	restored  []byte
}

// AddData copies the stream bytes at offset. If they complete a group that lacks a shard, it returns that
// group's offset and bytes, which are valid until the next call.
func (d *Decoder) AddData(offset uint64, data []byte) (groupOffset uint64, restored []byte) {
	if len(data) > MaxGroupBytes/ShardCount {
		return 0, nil
	}
	d.storePiece(Group{Offset: offset}, 0, data)
	for index := range d.pieces {
		if group := d.pieces[index].group; group.Contains(offset) {
			restored, _ = d.restoreGroup(group)
			return group.Offset, restored
		}
	}
	return 0, nil
}

// AddRow copies a row of group, and returns the group's bytes like AddData. isRedundant means that the group was already complete.
func (d *Decoder) AddRow(group Group, rowIndex int, data []byte) (restored []byte, isRedundant bool, err error) {
	if group.Length < MinGroupBytes || group.Length > MaxGroupBytes || len(data) != group.GetShardBytes() {
		return nil, false, fmt.Errorf("parity of %d bytes for a group of %d: expected a third of %d to %d bytes", len(data), group.Length, MinGroupBytes, MaxGroupBytes)
	}
	d.storePiece(group, rowIndex, data)
	restored, pieceCount := d.restoreGroup(group)
	return restored, pieceCount > ShardCount, nil
}

func (d *Decoder) storePiece(group Group, rowIndex int, data []byte) {
	oldest := &d.pieces[d.nextIndex]
	*oldest = piece{group: group, rowIndex: rowIndex, data: append(oldest.data[:0], data...)}
	d.nextIndex = (d.nextIndex + 1) % keptPieceCount
}

// findPieces returns nil for each shard and row of group that is not kept.
func (d *Decoder) findPieces(group Group) (shards [ShardCount][]byte, rows [RowCount][]byte, pieceCount int) {
	shardBytes := group.GetShardBytes()
	for index := range d.pieces {
		kept, slot := &d.pieces[index], (*[]byte)(nil)
		if kept.group == group {
			slot = &rows[kept.rowIndex]
		} else if kept.group.Length == 0 && group.Contains(kept.group.Offset) {
			if start := int(kept.group.Offset - group.Offset); start%shardBytes == 0 && len(kept.data) == min(shardBytes, group.Length-start) {
				slot = &shards[start/shardBytes]
			}
		}
		if slot != nil && *slot == nil {
			*slot = kept.data
			pieceCount++
		}
	}
	return shards, rows, pieceCount
}

// restoreGroup returns the bytes of a group that has a row, if exactly ShardCount of its pieces are kept.
func (d *Decoder) restoreGroup(group Group) (restored []byte, pieceCount int) {
	shards, rows, pieceCount := d.findPieces(group)
	if pieceCount != ShardCount {
		return nil, pieceCount
	}
	d.restored = append(d.restored[:0], make([]byte, group.Length)...)
	// first and last are the missing shards, which may be the same.
	first, last := ShardCount, 0
	for index, shard := range shards {
		copy(group.getShard(d.restored, index), shard)
		if shard == nil {
			first, last = min(first, index), index
		}
	}
	// Since w³ = 1, a division by w^e is a multiplication by w^(2e).
	if first != last {
		// row 1 + w^first × row 0 = w^known × shard last + w^last × shard known, because two distinct powers of w sum to the third.
		known := ShardCount - first - last
		shards[last] = group.getShard(d.restored, last)
		addMultiple(shards[last], rows[1], 2*known)
		addMultiple(shards[last], rows[0], first+2*known)
		addMultiple(shards[last], shards[known], last+2*known)
	}
	rowIndex := 0
	if rows[0] == nil {
		rowIndex = 1
	}
	missing := group.getShard(d.restored, first)
	addMultiple(missing, rows[rowIndex], 2*rowIndex*first)
	for index, shard := range shards {
		addMultiple(missing, shard, rowIndex*(index+2*first))
	}
	return d.restored, pieceCount
}
