package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"unicode/utf8"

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
	value := new(T)
	return value, decodeJSONInto(body, value)
}

func decodeJSONInto(body []byte, value any) error {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff")))
	if !bytes.HasPrefix(body, []byte("{")) {
		return newProblem(http.StatusBadRequest, "body", string(body), "must be a JSON object")
	}
	// The decoder would replace each invalid byte with three others.
	if !utf8.Valid(body) {
		return newProblem(http.StatusBadRequest, "body", string(body), "is not valid UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	switch typeErr, isTypeErr := errors.AsType[*json.UnmarshalTypeError](err); {
	case isTypeErr:
		return newProblem(http.StatusBadRequest, typeErr.Field, typeErr.Value, "is the wrong JSON type or out of range; /openapi.json has the schema")
	case err != nil:
		return newProblem(http.StatusBadRequest, "body", string(body), "is not valid: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	case decoder.InputOffset() < int64(len(body)):
		return newProblem(http.StatusBadRequest, "body", string(body), "has data after the JSON object")
	}
	return checkContainers(json.NewDecoder(bytes.NewReader(body)), reflect.TypeOf(value))
}

// checkContainers reads one valid JSON value of valueType, and rejects a repeated key or too many elements. The standard decoder
// keeps the last value of a key, which would drop a zone of a robot that is listed twice.
func checkContainers(decoder *json.Decoder, valueType reflect.Type) error {
	first, err := decoder.Token()
	if _, isContainer := first.(json.Delim); !isContainer {
		return err
	}
	keys := map[string]bool{}
	for count := 0; decoder.More(); count++ {
		if count == maxJSONElementCount {
			return wrapProblem(http.StatusRequestEntityTooLarge, "body", "", fmt.Errorf("body has an array or object with more than %d elements", maxJSONElementCount))
		}
		var name string
		if first == json.Delim('{') {
			token, _ := decoder.Token()
			name, _ = token.(string)
		}
		key, elementType := findElement(valueType, name)
		if first == json.Delim('{') && keys[key] {
			return newProblem(http.StatusBadRequest, "body", name, "occurs twice as a key of one JSON object")
		}
		keys[key] = true
		if err := checkContainers(decoder, elementType); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// findElement returns the canonical form of name, and the type of the element that it selects in containerType.
// The decoder matches the fields of a struct in any letter case.
func findElement(containerType reflect.Type, name string) (key string, elementType reflect.Type) {
	switch containerType.Kind() {
	case reflect.Pointer:
		return findElement(containerType.Elem(), name)
	case reflect.Map, reflect.Slice:
		return name, containerType.Elem()
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(containerType) {
			if tagged, _, _ := strings.Cut(field.Tag.Get("json"), ","); strings.EqualFold(tagged, name) {
				return tagged, field.Type
			}
		}
	}
	return name, reflect.TypeFor[any]()
}
