package parity

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

const pieceCount = ShardCount + RowCount

func makeData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

// addPiece passes a shard, or a row if index is at least ShardCount.
func addPiece(t *testing.T, decoder *Decoder, group Group, data []byte, index int) (restored []byte, isRedundant bool) {
	t.Helper()
	if index < ShardCount {
		offset, restored := decoder.AddData(group.Offset+uint64(index*group.GetShardBytes()), group.getShard(data, index))
		if restored != nil && offset != group.Offset {
			t.Fatalf("restored a group at offset %d, expected %d", offset, group.Offset)
		}
		return restored, false
	}
	restored, isRedundant, err := decoder.AddRow(group, index-ShardCount, AppendRow(nil, data, index-ShardCount))
	if err != nil {
		t.Fatal(err)
	}
	return restored, isRedundant
}

func TestAnyThreePiecesInAnyOrderRestoreTheGroup(t *testing.T) {
	for _, length := range []int{MinGroupBytes, 7, 8, 1150, 1151, 1152, MaxGroupBytes} {
		data, decoder, group := makeData(length), &Decoder{}, Group{Length: length}
		for order := range pieceCount * pieceCount * pieceCount {
			a, b, c := order%pieceCount, order/pieceCount%pieceCount, order/pieceCount/pieceCount
			var expected []byte
			if a != b && b != c && a != c && max(a, b, c) >= ShardCount {
				expected = data
			}
			addPiece(t, decoder, group, data, a)
			if early, _ := addPiece(t, decoder, group, data, b); early != nil {
				t.Fatalf("length %d: pieces %d and %d restored a group", length, a, b)
			}
			if restored, _ := addPiece(t, decoder, group, data, c); !bytes.Equal(restored, expected) {
				t.Fatalf("length %d, pieces %d, %d and %d: restored %x, expected %x", length, a, b, c, restored, expected)
			}
			group.Offset += uint64(length)
		}
	}
}

func TestInterleavedGroupsAreRestored(t *testing.T) {
	decoder, data := &Decoder{}, [][]byte{makeData(900), makeData(901)}
	groups := []Group{{Offset: 0, Length: 900}, {Offset: 900, Length: 901}}
	for step, index := range []int{4, 1, 3, 0, 2} {
		for number, group := range groups {
			if restored, _ := addPiece(t, decoder, group, data[number], index); bytes.Equal(restored, data[number]) != (step == 2) {
				t.Errorf("group %d after %d pieces: restored %d bytes", number, step+1, len(restored))
			}
		}
	}
}

func TestRowOfACompleteGroupIsRedundant(t *testing.T) {
	decoder, data := &Decoder{}, makeData(900)
	for index := range pieceCount {
		if _, isRedundant := addPiece(t, decoder, Group{Length: 900}, data, index); isRedundant != (index >= ShardCount) {
			t.Errorf("piece %d: isRedundant is %v", index, isRedundant)
		}
	}
}

func TestRetransmissionWithOtherBoundsIsNoShard(t *testing.T) {
	decoder, data, group := &Decoder{}, makeData(900), Group{Length: 900}
	decoder.AddData(0, data[:299])
	decoder.AddData(301, data[301:601])
	decoder.AddData(600, append(data[600:], 1))
	addPiece(t, decoder, group, data, 3)
	if restored, _ := addPiece(t, decoder, group, data, 4); restored != nil {
		t.Errorf("restored %d bytes from two rows", len(restored))
	}
}

func TestMalformedRowIsAnError(t *testing.T) {
	for length, rowBytes := range map[int]int{0: 0, MinGroupBytes - 1: 2, MaxGroupBytes + 1: 501, 900: 299} {
		if _, _, err := new(Decoder).AddRow(Group{Length: length}, 0, make([]byte, rowBytes)); err == nil {
			t.Errorf("accepted a row of %d bytes for a group of %d", rowBytes, length)
		}
	}
}

// The rows follow from the definition in docs/reference/link-protocol.md.
func TestRowsMatchTheProtocol(t *testing.T) {
	data := []byte{0x12, 0x34, 0x56, 0x78, 0x9a, 0xbc, 0xde}
	for rowIndex, expected := range []string{"b4aeea", "060d2d"} {
		if row := hex.EncodeToString(AppendRow(nil, data, rowIndex)); row != expected {
			t.Errorf("row %d is %s, expected %s", rowIndex, row, expected)
		}
	}
}
