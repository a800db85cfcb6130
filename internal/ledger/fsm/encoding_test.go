package fsm

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The CBOR library silently omits all fields that share a key.
func TestCBORKeysAreUnique(t *testing.T) {
	for _, encoded := range []reflect.Type{reflect.TypeFor[protocol.Request](), reflect.TypeFor[protocol.Response](), reflect.TypeFor[Command]()} {
		fieldNames := map[string]string{}
		if encoded == reflect.TypeFor[protocol.Request]() {
			for key, operation := range protocol.AllOperations() {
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
