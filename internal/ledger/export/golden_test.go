package export

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
)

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

// version-1.kwx sets every key of every kind of version 1, and version-1.txt says what each means. Neither ever changes.
func TestGoldenExportKeepsItsMeaning(t *testing.T) {
	file, fileErr := os.ReadFile("testdata/version-1.kwx")
	expected, textErr := os.ReadFile("testdata/version-1.txt")
	if fileErr != nil || textErr != nil {
		t.Fatal(fileErr, textErr)
	}
	if actual := describeFile(t, file); actual != string(expected) {
		t.Fatalf("the golden export reads as\n%s\nexpected\n%s", actual, expected)
	}
}
