package auditreport

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestEscapeCell(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "größe": "größe", "=A1": "'=A1", " +1": "' +1", "\t@x": "' @x", "-2": "'-2", "0012": "'0012",
		"a;=A1": "a;'=A1", "a\n=A1": "a =A1", "a; 3 targets": "a; 3 targets",
	} {
		if actual := escapeCell(text); actual != expected {
			t.Errorf("escapeCell(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

func TestHolderIsEscaped(t *testing.T) {
	if row := formatRows(&client.AuditEvent{State: "1-2"})[0]; !slices.Contains(row, "'1-2") {
		t.Errorf("the row is %q, expected the holder with an apostrophe", row)
	}
}
