package export

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"
)

func referTo(payload []byte) PayloadReference {
	return PayloadReference{Digest: sha256.Sum256(payload), Size: uint32(len(payload))}
}

// writeFile returns an export with one retained message for each of payloads. edit may add frames.
func writeFile(t *testing.T, edit func(*Writer), payloads ...[]byte) []byte {
	var file bytes.Buffer
	writer := NewWriter(&file)
	writer.WriteRecord(&Header{Site: "s00"})
	for i, payload := range payloads {
		writer.WriteRecord(&Message{Number: uint64(i + 1), Digest: referTo(payload).Digest, Size: uint32(len(payload))})
	}
	edit(writer)
	if err := writer.Finish(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestSummaryNamesThePayloadsThatTheFileLacks(t *testing.T) {
	stored, lacked := bytes.Repeat([]byte("stored"), MaxPartBytes/2), []byte("lacked")
	file := writeFile(t, func(w *Writer) { w.WritePayload(referTo(stored), bytes.NewReader(stored)) }, stored, lacked, nil)
	summary, err := Summarize(bytes.NewReader(file))
	if err != nil || summary.MessageCount != 3 || summary.PayloadBytes != uint64(len(stored)) ||
		!slices.Equal(summary.ListLackedPayloads(), []PayloadReference{referTo(lacked)}) {
		t.Fatalf("the summary is %+v, with the error %v", summary, err)
	}
}

func TestEveryTruncationAndAlteredContentIsRefused(t *testing.T) {
	payload := []byte("payload")
	file := writeFile(t, func(w *Writer) { w.WritePayload(referTo(payload), bytes.NewReader(payload)) }, payload)
	intact, _ := Summarize(bytes.NewReader(file))
	for offset := range file {
		if _, err := Summarize(bytes.NewReader(file[:offset])); !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotExport) {
			t.Errorf("the first %d of %d bytes give the error %v", offset, len(file), err)
		}
		for bit := range 8 {
			altered := slices.Clone(file)
			altered[offset] ^= 1 << bit
			// A few bits of a zstd frame do not change its content.
			summary, err := Summarize(bytes.NewReader(altered))
			if err == nil && (summary.Header.Site != "s00" || summary.PayloadBytes != intact.PayloadBytes || summary.MessageCount != 1) {
				t.Errorf("bit %d of byte %d gives %+v without an error", bit, offset, summary)
			}
		}
	}
	if _, err := Summarize(bytes.NewReader(slices.Concat(file, file))); !errors.Is(err, ErrDamaged) {
		t.Errorf("two concatenated exports give the error %v", err)
	}
}

func TestWrongChecksumIsRefused(t *testing.T) {
	file := writeFile(t, func(w *Writer) { w.checksum.Write([]byte{0}) })
	if _, err := Summarize(bytes.NewReader(file)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the error is %v", err)
	}
}

func TestContentOfALaterReleaseIsRefusedAsSuch(t *testing.T) {
	laterVersion := writeFile(t, func(*Writer) {})
	laterVersion[len(magic)]++
	for name, file := range map[string][]byte{
		"version": laterVersion,
		"kind":    writeFile(t, func(w *Writer) { w.writeFrame(200, []byte{0xa0}) }),
		"key":     writeFile(t, func(w *Writer) { w.writeFrame(kindMember, []byte{0xa1, 0x17, 0xf5}) }),
	} {
		if _, err := Summarize(bytes.NewReader(file)); !errors.Is(err, ErrUnsupported) {
			t.Errorf("an unknown %s gives the error %v", name, err)
		}
	}
}

func TestFailedReadIsNotReportedAsDamage(t *testing.T) {
	file, failure := writeFile(t, func(*Writer) {}), errors.New("the network is down")
	if _, err := Summarize(io.MultiReader(bytes.NewReader(file[:20]), iotest.ErrReader(failure))); !errors.Is(err, failure) || errors.Is(err, ErrDamaged) {
		t.Fatalf("the error is %v", err)
	}
}

func TestWriterRefusesWhatAReaderWould(t *testing.T) {
	payload := referTo([]byte("payload"))
	for name, write := range map[string]func(*Writer){
		"second header": func(w *Writer) { w.WriteRecord(&Header{}) },
		"earlier kind":  func(w *Writer) { w.WriteRecord(&Zone{}); w.WriteRecord(&Message{}) },
		"other content": func(w *Writer) { w.WritePayload(payload, bytes.NewReader([]byte("PAYLOAD"))) },
		"short content": func(w *Writer) { w.WritePayload(payload, bytes.NewReader([]byte("pay"))) },
		"missing part": func(w *Writer) {
			w.WriteRecord(&PayloadPart{Digest: payload.Digest, Size: payload.Size, Data: []byte("pay")})
		},
	} {
		writer := NewWriter(io.Discard)
		writer.WriteRecord(&Header{})
		if write(writer); writer.Finish() == nil {
			t.Errorf("the writer accepts the case %q", name)
		}
	}
}

func TestMemoryDoesNotGrowWithAPayload(t *testing.T) {
	const payloadBytes, maxHeapBytes = 128 << 20, 24 << 20
	openContent := func() io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), payloadBytes) }
	digest := sha256.New()
	_, _ = io.Copy(digest, openContent())
	input, output := io.Pipe()
	go func() {
		writer := NewWriter(output)
		writer.WriteRecord(&Header{})
		writer.WritePayload(PayloadReference{Digest: Digest(digest.Sum(nil)), Size: payloadBytes}, openContent())
		output.CloseWithError(writer.Finish())
	}()
	var memory runtime.MemStats
	for record, err := range ReadRecords(input) {
		if err != nil {
			t.Fatal(err)
		}
		if part, isPart := record.(*PayloadPart); isPart && part.Offset == payloadBytes-16*MaxPartBytes {
			runtime.GC()
			runtime.ReadMemStats(&memory)
		}
	}
	if memory.HeapAlloc == 0 || memory.HeapAlloc > maxHeapBytes {
		t.Fatalf("the heap has %d bytes near the end of the payload, expected 1 to %d", memory.HeapAlloc, maxHeapBytes)
	}
}
