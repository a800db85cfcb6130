package delta

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	mapBytes = 4 << 20
	// changeDivisor makes each change touch 2% of a map's records.
	changeDivisor = 50
)

// mapFormat generates the records of one kind of map file.
type mapFormat struct {
	name           string
	generateRecord func(random *rand.Rand, index int) []byte
	// editRecord returns a changed copy.
	editRecord func(random *rand.Rand, record []byte) []byte
	isGzipped  bool
}

var mapFormats = []mapFormat{
	{name: "grid", generateRecord: generateGridRow, editRecord: func(random *rand.Rand, _ []byte) []byte { return generateGridRow(random, random.IntN(2048)) }},
	{name: "graph", generateRecord: generateGraphNode, editRecord: editDigits},
	{name: "points", generateRecord: generatePoints, editRecord: func(random *rand.Rand, _ []byte) []byte { return generatePoints(random, random.IntN(4096)) }},
	{name: "graph.gz", generateRecord: generateGraphNode, editRecord: editDigits, isGzipped: true},
}

// generateGridRow returns one row of an occupancy grid, as in a PGM file: aisles, racks with noisy edges, and speckle.
func generateGridRow(random *rand.Rand, index int) []byte {
	const free, occupied, unknown = 254, 0, 205
	row := bytes.Repeat([]byte{free}, 2048)
	for start := 40; index%200 > 30 && start+50 < len(row); start += 90 {
		left, right := start+random.IntN(3), start+44+random.IntN(3)
		copy(row[left:right], bytes.Repeat([]byte{unknown}, 50))
		row[left], row[left+1], row[right] = occupied, byte(random.IntN(2)*unknown), occupied
	}
	for range 6 {
		row[random.IntN(len(row))] = byte(random.IntN(256))
	}
	return row
}

// generateGraphNode returns one node of a route graph in JSON.
func generateGraphNode(random *rand.Rand, index int) []byte {
	return fmt.Appendf(nil, `{"nodeId":"n%06d","position":{"x":%.3f,"y":%.3f,"theta":%.4f},"zone":"z%02d","edges":[{"to":"n%06d","maxSpeed":%.1f},{"to":"n%06d","maxSpeed":%.1f}]},`+"\n",
		index, float64(index%160)*1.2+random.Float64()/5, float64(index/160)*1.2+random.Float64()/5, random.Float64()*math.Pi, index/1000,
		index+1, 0.5+float64(random.IntN(4))/2, index+160, 0.5+float64(random.IntN(4))/2)
}

func editDigits(random *rand.Rand, record []byte) []byte {
	edited := slices.Clone(record)
	for index, character := range edited {
		if index > 20 && '0' <= character && character <= '9' {
			edited[index] = byte('0' + random.IntN(10))
		}
	}
	return edited
}

// generatePoints returns one tile of a point cloud, as 64 points of four float32 values.
func generatePoints(random *rand.Rand, index int) (tile []byte) {
	for range 64 {
		for _, value := range []float64{float64(index%64) + random.Float64(), float64(index/64) + random.Float64(), random.Float64() * 8, float64(random.IntN(256))} {
			tile = binary.LittleEndian.AppendUint32(tile, math.Float32bits(float32(value)))
		}
	}
	return tile
}

var changeNames = []string{"region", "scattered", "insertions", "reordering"}

// generateVersions returns a map of mapBytes before compression, and the next version after a change of changeNames.
func (f mapFormat) generateVersions(change string) (base, target []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	var records [][]byte
	for size := 0; size < mapBytes; size += len(records[len(records)-1]) {
		records = append(records, f.generateRecord(random, len(records)))
	}
	base = f.encodeFile(records)
	for step := range len(records) / changeDivisor {
		switch index := random.IntN(len(records)); change {
		case "region":
			records[len(records)/3+step] = f.editRecord(random, records[len(records)/3+step])
		case "scattered":
			records[index] = f.editRecord(random, records[index])
		case "insertions":
			records = slices.Insert(records, index, f.generateRecord(random, len(records)))
		case "reordering":
			other := random.IntN(len(records))
			records[index], records[other] = records[other], records[index]
		}
	}
	return base, f.encodeFile(records)
}

func (f mapFormat) encodeFile(records [][]byte) []byte {
	if !f.isGzipped {
		return slices.Concat(records...)
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(slices.Concat(records...)) // A bytes.Buffer does not fail.
	_ = writer.Close()
	return compressed.Bytes()
}
