// Package parity is the erasure code for safety data. A group of stream bytes is cut into three shards,
// and two rows of parity follow them. Any three of those five pieces restore the group.
//
// The code is over GF(4), whose nonzero elements are 1, w and w² = w + 1. Row r is the sum of w^(r × i) × shard i.
// A byte holds four elements, with their coefficients of w in its high half.
package parity

const (
	// ShardCount is the number of pieces with data.
	ShardCount = 3
	// RowCount is the number of pieces with parity.
	RowCount = 2
	// MinGroupBytes keeps the last shard from being empty.
	MinGroupBytes = 6
	// MaxGroupBytes bounds the memory of a Decoder.
	MaxGroupBytes = 1500
)

// Group is a range of a stream. Its length is from MinGroupBytes to MaxGroupBytes.
type Group struct {
	Offset uint64
	Length int
}

// GetShardBytes returns the length of each row, and of each shard but the last, which may be shorter.
func (g Group) GetShardBytes() int { return (g.Length + ShardCount - 1) / ShardCount }

// Contains reports whether the byte at offset belongs to the group.
func (g Group) Contains(offset uint64) bool { return offset-g.Offset < uint64(g.Length) }

// getShard returns the shard with that index of a buffer that starts with the group.
func (g Group) getShard(buffer []byte, index int) []byte {
	return buffer[index*g.GetShardBytes() : min((index+1)*g.GetShardBytes(), g.Length)]
}

// AppendRow appends the row with that index of the group whose bytes are data.
func AppendRow(buffer, data []byte, rowIndex int) []byte {
	group, start := Group{Length: len(data)}, len(buffer)
	buffer = append(buffer, group.getShard(data, 0)...)
	for index := 1; index < ShardCount; index++ {
		addMultiple(buffer[start:], group.getShard(data, index), rowIndex*index)
	}
	return buffer
}

// products[e][b] is the byte b times w^e.
var products = func() (table [3][256]byte) {
	for value := range 256 {
		product := byte(value)
		for exponent := range table {
			table[exponent][value] = product
			product = (product^product<<4)&0xf0 | product>>4
		}
	}
	return table
}()

// addMultiple adds source × w^exponent to sum. Bytes that source lacks count as 0, and those that sum lacks are ignored.
func addMultiple(sum, source []byte, exponent int) {
	table := &products[exponent%len(products)]
	for index, value := range source[:min(len(source), len(sum))] {
		sum[index] ^= table[value]
	}
}
