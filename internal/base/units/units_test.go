package units

import (
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestParseBytes(t *testing.T) {
	for text, expected := range map[string]Bytes{
		"0": 0, "256B": 256, "64KB": 64000, "64KiB": 65536, "64 kib": 65536, "1.5MiB": 3 << 19, "4MB": 4e6, "16GiB": 16 << 30,
	} {
		if actual, err := ParseBytes(text); err != nil || actual != expected {
			t.Errorf("ParseBytes(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "KiB", "-1KiB", "1Mbit", "64K", "1,5MiB", "1e3", "99999999TiB"} {
		if actual, err := ParseBytes(text); err == nil {
			t.Errorf("ParseBytes(%q) = %d; expected an error", text, actual)
		}
	}
}

func TestParseBitRate(t *testing.T) {
	for text, expected := range map[string]BitRate{"256Kbit": 256e3, "10Mbit": 1e7, "2.5 gbit/s": 25e8} {
		if actual, err := ParseBitRate(text); err != nil || actual != expected {
			t.Errorf("ParseBitRate(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"10", "10MB", "10Mb", "fast"} {
		if actual, err := ParseBitRate(text); err == nil {
			t.Errorf("ParseBitRate(%q) = %d; expected an error", text, actual)
		}
	}
}

func TestYAMLErrorNamesLineAndValue(t *testing.T) {
	var document struct {
		Buffer Bytes
		Rate   BitRate
	}
	err := yaml.Unmarshal([]byte("buffer: 1KiB\nrate: 10MB\n"), &document)
	if err == nil || !strings.Contains(err.Error(), `line 2: rate "10MB"`) {
		t.Errorf("error = %v", err)
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add("64KiB")
	f.Add("1.5Mbit")
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := ParseBytes(text); err == nil {
			if actual, err := ParseBytes(size.String()); err != nil || actual != size {
				t.Errorf("size %d became %d, %v", size, actual, err)
			}
		}
		if rate, err := ParseBitRate(text); err == nil {
			if actual, err := ParseBitRate(rate.String()); err != nil || actual != rate {
				t.Errorf("rate %d became %d, %v", rate, actual, err)
			}
		}
	})
}
