package message

import (
	"net/url"
	"strings"
	"testing"
)

func TestParseSenderNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"closures":                       "SITE/NAME",
		"s00/":                           `name ""`,
		"s00/a/b":                        `name "a/b"`,
		"../x":                           `site ".."`,
		"s00/a~b":                        `name "a~b"`,
		"s00/" + strings.Repeat("a", 64): "1 to 63",
	} {
		if _, err := ParseSender(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseSender(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestSerialsOrderByEpochFirst(t *testing.T) {
	if !(Serial{Epoch: 2, Sequence: 1}).After(Serial{Epoch: 1, Sequence: 9}) || (Serial{Epoch: 1, Sequence: 1}).After(Serial{Epoch: 1, Sequence: 1}) {
		t.Error("serials are not ordered by epoch, then strictly by sequence")
	}
}

func FuzzParseID(f *testing.F) {
	f.Add("s00~closures~1z141z3~42")
	f.Add("s00~closures~~")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseID(text)
		if err != nil {
			return
		}
		if again, err := ParseID(id.String()); err != nil || again != id || url.PathEscape(id.String()) != id.String() {
			t.Fatalf("ID %q became %q, error %v", text, again, err)
		}
	})
}
