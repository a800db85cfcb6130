package ledger

import (
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// cborSchema has one line for each field, array layout and enumeration value that the CBOR encoding depends on.
type cborSchema struct {
	lines map[string]bool
	// typesByName has the types that share each name of formatTypeName. The lines of one would hide a change of another.
	typesByName map[string]map[reflect.Type]bool
}

func (s cborSchema) addLine(encoded reflect.Type, text string) {
	name := formatTypeName(encoded)
	if s.typesByName[name] == nil {
		s.typesByName[name] = map[reflect.Type]bool{}
	}
	s.typesByName[name][encoded], s.lines[name+" "+text] = true, true
}

// addType adds the lines of encoded and of the types in it, and returns how a field of that type is described.
func (s cborSchema) addType(encoded reflect.Type) string {
	if reflect.PointerTo(encoded).Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()) || encoded == reflect.TypeFor[roster.Roster]() {
		return "binary " + encoded.String()
	}
	switch encoded.Kind() {
	case reflect.Pointer:
		return s.addType(encoded.Elem())
	case reflect.Slice:
		return "[]" + s.addType(encoded.Elem())
	case reflect.Array:
		return fmt.Sprintf("[%d]%s", encoded.Len(), s.addType(encoded.Elem()))
	case reflect.Map:
		return fmt.Sprintf("map[%s]%s", s.addType(encoded.Key()), s.addType(encoded.Elem()))
	case reflect.Struct:
		s.addFields(encoded)
		return formatTypeName(encoded)
	case reflect.Uint8:
		s.addValueNames(encoded)
	}
	return encoded.Kind().String()
}

// formatTypeName is the same in whichever of the ledger's own packages a type is declared, exported or not.
func formatTypeName(encoded reflect.Type) string {
	packageName, name, _ := strings.Cut(encoded.String(), ".")
	if slices.Contains(strings.Fields("ledger ledgertime protocol fsm core messages members zones"), packageName) {
		return "ledger." + strings.ToUpper(name[:1]) + name[1:]
	}
	return encoded.String()
}

func (s cborSchema) addFields(encoded reflect.Type) {
	var fields []string
	isArray := false
	for field := range encoded.Fields() {
		tag := field.Tag.Get("cbor")
		isArray = isArray || tag == ",toarray"
		if (field.IsExported() || field.Anonymous) && tag != "-" {
			fields = append(fields, strings.TrimSpace(fmt.Sprint(field.Name, " ", s.addType(field.Type), " ", tag)))
		}
	}
	if isArray {
		fields = []string{"[" + strings.Join(fields, ", ") + "]"}
	}
	for _, field := range fields {
		s.addLine(encoded, field)
	}
}

// addValueNames skips the values without a name. Their text has their number, also if fmt reports a panic of String.
func (s cborSchema) addValueNames(encoded reflect.Type) {
	value := reflect.New(encoded).Elem()
	for number := range uint64(256) {
		value.SetUint(number)
		if name := fmt.Sprint(value); !strings.Contains(name, fmt.Sprint(number)) {
			s.addLine(encoded, fmt.Sprintf("%d %q", number, name))
		}
	}
}

// Logs and snapshots have these encodings, and gateways exchange the requests and responses among them.
// Delete testdata/cbor-schema.txt and run this test to record a new schema.
func TestCBORSchemaKeepsItsRecordedLines(t *testing.T) {
	schema := cborSchema{lines: map[string]bool{}, typesByName: map[string]map[reflect.Type]bool{}}
	for _, encoded := range []reflect.Type{
		reflect.TypeFor[fsm.Command](), reflect.TypeFor[fsm.SnapshotHeader](), reflect.TypeFor[protocol.Response](), reflect.TypeFor[auditExchange](),
	} {
		schema.addType(encoded)
	}
	for key, operation := range protocol.AllOperations() {
		schema.lines[fmt.Sprint("ledger.Request operation ", key, " ", schema.addType(reflect.TypeOf(operation)))] = true
	}
	for name, types := range schema.typesByName {
		if len(types) > 1 {
			t.Errorf("the types %v share the name %s in the schema; rename one", slices.Collect(maps.Keys(types)), name)
		}
	}
	const path = "testdata/cbor-schema.txt"
	actual := slices.Sorted(maps.Keys(schema.lines))
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, os.WriteFile(path, []byte(strings.Join(actual, "\n")+"\n"), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(strings.Split(strings.TrimSpace(string(recorded)), "\n"), actual); difference != "" {
		t.Errorf("%s differs. After a release, a change needs a new rule version, and perhaps a new relay protocol version (-recorded +actual):\n%s", path, difference)
	}
}
