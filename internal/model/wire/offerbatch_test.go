package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// encodeBatch returns a batch with one offer for each edit of the previous header, and those offers.
func encodeBatch(t *testing.T, edits ...func(*message.Header)) (encoded []byte, offers []wire.Offer) {
	header := message.Header{
		ID: message.ID{Sender: "s/a", Serial: message.Serial{Epoch: 1, Sequence: 4}}, Priority: message.Normal, MinFormat: message.FormatV1, ContentType: "a/b",
	}
	var writer wire.OfferBatchWriter
	writer.Start(header.ID.Serial)
	for index, edit := range edits {
		previous, payload := header.ID.Serial, bytes.Repeat([]byte{'a' + byte(index)}, index+1)
		header.ID.Serial.Sequence, header.Size, header.Digest = previous.Sequence+2, uint32(len(payload)), message.ComputeDigest(payload)
		edit(&header)
		if writer.Add(&header, payload, 32) || !writer.Add(&header, payload, 4096) {
			t.Fatalf("offer %d must fit 4096 bytes and not 32", index)
		}
		offers = append(offers, wire.Offer{Previous: previous, More: true, Encoding: wire.Plain, Header: new(header), Payload: payload})
	}
	return writer.Finish(true), offers
}

func keepHeader(*message.Header) {}

func readBatch(encoded []byte) ([]wire.Offer, error) {
	reader := codec.NewReader(encoded[1:])
	return wire.ReadOfferBatch(&reader)
}

func TestOfferBatchKeepsEveryFieldOfAHeader(t *testing.T) {
	encoded, expected := encodeBatch(t, keepHeader, keepHeader,
		func(h *message.Header) { h.Priority = message.Safety },
		func(h *message.Header) { h.ContentType = "c/d" },
		func(h *message.Header) { h.Subject = "zone" },
		func(h *message.Header) { h.ID.Serial = message.Serial{Epoch: 2, Sequence: 1} },
		func(h *message.Header) { h.MinFormat = message.FormatV2 },
		func(h *message.Header) { h.Attributes = []message.Attribute{{Key: "k", Value: "v"}} },
		func(h *message.Header) { h.Attributes = nil },
		keepHeader)
	if actual, err := readBatch(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("read %+v with the error %v, expected %+v", actual, err, expected)
	}
}

func TestOfferBatchKeepsItsGoldenBytes(t *testing.T) {
	encoded, offers := encodeBatch(t, keepHeader, keepHeader)
	digest := message.ComputeDigest(append(offers[0].Header.Digest[:], offers[1].Header.Digest[:]...))
	expected := "11400104" + "00" + "03732f610106010101" + offers[0].Header.Digest.String() + "03612f6200" + "61" + "0202" + "6262" + digest.String()
	if actual := hex.EncodeToString(encoded); actual != expected {
		t.Fatalf("batch = %s, expected %s", actual, expected)
	}
}

func TestOfferBatchWithADamagedPayloadOrEndIsRejected(t *testing.T) {
	encoded, _ := encodeBatch(t, keepHeader, keepHeader)
	for length := 1; length < len(encoded); length++ {
		if _, err := readBatch(encoded[:length]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
	encoded[len(encoded)-33]++
	if _, err := readBatch(encoded); !errors.Is(err, wire.ErrBatchDigest) {
		t.Errorf("a damaged payload has the error %v, expected %v", err, wire.ErrBatchDigest)
	}
}
