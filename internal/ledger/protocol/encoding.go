package protocol

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// maxElementCount bounds each decoded array and map.
const maxElementCount = 1 << 17

var encodingMode, decodingMode = newCBORModes()

func newCBORModes() (cbor.EncMode, cbor.DecMode) {
	encoding, err := cbor.EncOptions{Sort: cbor.SortBytewiseLexical, Time: cbor.TimeRFC3339NanoUTC}.EncMode()
	if err != nil {
		panic(err)
	}
	// Text that is not UTF-8 must reach validation, which names the parameter.
	decoding, err := cbor.DecOptions{
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		UTF8:             cbor.UTF8DecodeInvalid,
		MaxArrayElements: maxElementCount,
		MaxMapPairs:      maxElementCount,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encoding, decoding
}

// EncodeRequest returns the network form of request.
func EncodeRequest(request *Request) []byte { return EncodeCBOR(request) }

// DecodeRequest parses what EncodeRequest wrote. The result does not alias data.
func DecodeRequest(data []byte) (*Request, error) { return DecodeCBOR[Request](data) }

// EncodeResponse returns the network form of response.
func EncodeResponse(response *Response) []byte { return EncodeCBOR(response) }

// DecodeResponse parses what EncodeResponse wrote. The result does not alias data.
func DecodeResponse(data []byte) (*Response, error) {
	response, err := DecodeCBOR[Response](data)
	if err == nil && response.Zones != nil {
		err = response.Zones.unpackBlockers()
	}
	return response, err
}

// EncodeCBOR returns the deterministic encoding of value. It panics for a type that has none.
func EncodeCBOR[T any](value *T) []byte {
	data, err := encodingMode.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("ledger: %T is not encodable: %v", value, err))
	}
	return data
}

// DecodeCBOR parses what EncodeCBOR wrote. The result does not alias data.
func DecodeCBOR[T any](data []byte) (*T, error) {
	value := new(T)
	if err := decodingMode.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("decode %T: %w", value, err)
	}
	return value, nil
}

// UnmarshalCBOR is DecodeCBOR into value. The fields before a malformed one are set even if it fails.
func UnmarshalCBOR(data []byte, value any) error { return decodingMode.Unmarshal(data, value) }
