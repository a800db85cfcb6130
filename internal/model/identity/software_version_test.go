package identity

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
)

func TestSoftwareVersionIsOptionalBoundedAndPrintable(t *testing.T) {
	for sent, expected := range map[string]string{"": "", "v1.2.0+dirty": "v1.2.0+dirty", "a\"\\\n\xff": "a????", strings.Repeat("9", 100): strings.Repeat("9", 63)} {
		reader := codec.NewReader((&Capabilities{SoftwareVersion: sent}).AppendSoftwareVersion(nil))
		var received Capabilities
		received.ReadSoftwareVersion(&reader)
		if err := reader.Finish(); err != nil || received.SoftwareVersion != expected {
			t.Errorf("version %q arrives as %q with error %v, expected %q", sent, received.SoftwareVersion, err, expected)
		}
	}
}
