package export

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

// testdata/NAME.kwx sets every key that the format had when it was recorded, and NAME.txt says what each means.
// Neither changes after its release.
var createdGoldenName = flag.String("golden.create", "", "write testdata/NAME.kwx and NAME.txt with every current key")

// variantCount is the number of records of each kind. Their bits give each of up to 7 booleans of a struct its own pattern.
const variantCount = 3

// describeValue prints each leaf of value that is not zero, so a field that a later release adds changes no line.
func describeValue(text *strings.Builder, path string, value reflect.Value) {
	switch kind := value.Kind(); {
	case value.IsZero():
	case kind == reflect.Pointer:
		describeValue(text, path, value.Elem())
	case kind == reflect.Struct:
		for i := range value.NumField() {
			describeValue(text, path+"."+value.Type().Field(i).Name, value.Field(i))
		}
	case kind == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for i := range value.Len() {
			describeValue(text, fmt.Sprintf("%s[%d]", path, i), value.Index(i))
		}
	case kind == reflect.Map:
		// Each map of the golden file has one key.
		for key, element := range value.Seq2() {
			describeValue(text, fmt.Sprintf("%s[%v]", path, key), element)
		}
	default:
		fmt.Fprintln(text, path, value)
	}
}

func describeFile(t *testing.T, file []byte) string {
	var text strings.Builder
	for record, err := range ReadRecords(bytes.NewReader(file)) {
		if err != nil {
			t.Fatal(err)
		}
		describeValue(&text, reflect.TypeOf(record).Elem().Name(), reflect.ValueOf(record))
	}
	return text.String()
}

// recordFiller gives each leaf of a record its own value, so that an exchange of two keys changes the description.
type recordFiller struct {
	variant    int
	lastNumber uint64
}

func (f *recordFiller) fillValue(value reflect.Value) {
	f.lastNumber++
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		f.fillValue(value.Elem())
	case kind == reflect.Struct:
		f.fillFields(value)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		f.fillValue(value.Index(0))
	case kind == reflect.Array:
		for i := range min(value.Len(), 5) {
			f.fillValue(value.Index(i))
		}
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		f.fillValue(key)
		f.fillValue(element)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.String:
		value.SetString(fmt.Sprint("text-", f.lastNumber))
	case kind == reflect.Uint8:
		value.SetUint(f.lastNumber%255 + 1)
	case value.CanUint():
		value.SetUint(f.lastNumber)
	default:
		value.SetInt(int64(f.lastNumber))
	}
}

func (f *recordFiller) fillFields(value reflect.Value) {
	booleanCount := 0
	for _, field := range value.Fields() {
		if field.Kind() == reflect.Bool {
			booleanCount++
			field.SetBool(booleanCount>>f.variant&1 == 1)
		} else {
			f.fillValue(field)
		}
	}
}

// writeFileWithEveryKey returns an export whose values are distinct, and describe no possible ledger.
func writeFileWithEveryKey(t *testing.T) []byte {
	var file bytes.Buffer
	writer, filler := NewWriter(&file), recordFiller{}
	for k := kindHeader; newRecord(k) != nil; k++ {
		if k == kindPayloadPart {
			digest := sha256.Sum256([]byte("payload"))
			writer.WriteRecord(&PayloadPart{Digest: digest, Size: 7, Data: []byte("pay")})
			writer.WriteRecord(&PayloadPart{Digest: digest, Size: 7, Offset: 3, Data: []byte("load")})
			continue
		}
		for filler.variant = 0; filler.variant == 0 || filler.variant < variantCount && k != kindHeader; filler.variant++ {
			record := newRecord(k)
			filler.fillValue(reflect.ValueOf(record).Elem())
			writer.WriteRecord(record)
		}
	}
	if err := writer.Finish(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// readGoldenDescriptions returns the description of each golden export, by the path of that export.
func readGoldenDescriptions(t *testing.T) map[string]string {
	paths, err := filepath.Glob("testdata/*.kwx")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no golden export: %v", err)
	}
	descriptions := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(strings.TrimSuffix(path, ".kwx") + ".txt")
		if err != nil {
			t.Fatal(err)
		}
		descriptions[path] = string(text)
	}
	return descriptions
}

func TestGoldenExportKeepsItsMeaning(t *testing.T) {
	for path, expected := range readGoldenDescriptions(t) {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if actual := describeFile(t, file); actual != expected {
			t.Errorf("%s reads as\n%s\nexpected\n%s", path, actual, expected)
		}
	}
}

var indexOrValuePattern = regexp.MustCompile(`\[[^] ]*\]| .*\n`)

func TestEveryKeyIsInAGoldenExport(t *testing.T) {
	isKnown := map[string]bool{}
	for _, description := range readGoldenDescriptions(t) {
		for line := range strings.Lines(description) {
			isKnown[indexOrValuePattern.ReplaceAllString(line, "")] = true
		}
	}
	for line := range strings.Lines(describeFile(t, writeFileWithEveryKey(t))) {
		if field := indexOrValuePattern.ReplaceAllString(line, ""); !isKnown[field] {
			isKnown[field] = true
			t.Errorf("no golden export sets %s; run tools/record-golden-files with the version of the next release", field)
		}
	}
}

func TestCreateGoldenExport(t *testing.T) {
	if *createdGoldenName == "" {
		t.Skip("-golden.create is not set")
	}
	file, prefix := writeFileWithEveryKey(t), filepath.Join("testdata", *createdGoldenName)
	if err := errors.Join(os.WriteFile(prefix+".kwx", file, 0o644), os.WriteFile(prefix+".txt", []byte(describeFile(t, file)), 0o644)); err != nil {
		t.Fatal(err)
	}
}
