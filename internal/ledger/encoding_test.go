package ledger

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

// The CBOR library silently omits all fields that share a key.
func TestCBORKeysAreUnique(t *testing.T) {
	for _, encoded := range []reflect.Type{reflect.TypeFor[Request](), reflect.TypeFor[Response](), reflect.TypeFor[command]()} {
		fieldNames := map[string]string{}
		if encoded == reflect.TypeFor[Request]() {
			for key, operation := range AllOperations() {
				fieldNames[fmt.Sprint(key)] = fmt.Sprintf("%T", operation)
			}
		}
		for field := range encoded.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if other, found := fieldNames[key]; found && key != "" && key != "-" {
				t.Errorf("fields %s and %s of %s share key %s", other, field.Name, encoded, key)
			}
			fieldNames[key] = field.Name
		}
	}
}
