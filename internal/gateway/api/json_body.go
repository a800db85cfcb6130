package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// maxJSONBodyBytes holds the positions of every member of a full site.
	maxJSONBodyBytes = 8 << 20
	// maxJSONElementCount bounds each array and object. The ledger could encode a longer one, but not decode it.
	maxJSONElementCount = int(roster.MaxMemberCount)
)

// readJSON parses the body whatever its Content-Type, because curl sends a form type by default.
func readJSON[T any](x *exchange) (*T, error) {
	body, release, err := x.readBody(controlPool, maxJSONBodyBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	return decodeJSON[T](body)
}

func decodeJSON[T any](body []byte) (*T, error) {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff")))
	if !bytes.HasPrefix(body, []byte("{")) {
		return nil, newProblem(http.StatusBadRequest, "body", string(body), "must be a JSON object")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	value := new(T)
	err := decoder.Decode(value)
	switch typeErr, isTypeErr := errors.AsType[*json.UnmarshalTypeError](err); {
	case isTypeErr:
		return nil, newProblem(http.StatusBadRequest, typeErr.Field, typeErr.Value, "is the wrong JSON type or out of range; /openapi.json has the schema")
	case err != nil:
		return nil, newProblem(http.StatusBadRequest, "body", string(body), "is not valid: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	case decoder.InputOffset() < int64(len(body)):
		return nil, newProblem(http.StatusBadRequest, "body", string(body), "has data after the JSON object")
	}
	return value, checkContainers(json.NewDecoder(bytes.NewReader(body)))
}

// checkContainers reads one valid JSON value, and rejects a repeated key or too many elements. The standard decoder
// keeps the last value of a key, which would drop a zone of a robot that is listed twice.
func checkContainers(decoder *json.Decoder) error {
	first, err := decoder.Token()
	if _, isContainer := first.(json.Delim); !isContainer {
		return err
	}
	keys := map[json.Token]bool{}
	for count := 0; decoder.More(); count++ {
		if count == maxJSONElementCount {
			return wrapProblem(http.StatusRequestEntityTooLarge, "body", "", fmt.Errorf("body has an array or object with more than %d elements", maxJSONElementCount))
		}
		if first == json.Delim('{') {
			key, _ := decoder.Token()
			if name, _ := key.(string); keys[key] {
				return newProblem(http.StatusBadRequest, "body", name, "occurs twice as a key of one JSON object")
			}
			keys[key] = true
		}
		if err := checkContainers(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
