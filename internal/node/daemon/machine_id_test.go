package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestMachineIDDependsOnTheKeyAndTheFirstSerialNumber(t *testing.T) {
	writeFile := func(content string) string {
		path := filepath.Join(t.TempDir(), "serial")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	readID := func(key byte, configuredPath string, defaultPaths ...string) uint64 {
		id, err := readMachineID(identity.PublicKey{key}, configuredPath, defaultPaths)
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	first, second, empty, missing := writeFile("A1\x00"), writeFile("B2\n"), writeFile("\n"), filepath.Join(t.TempDir(), "missing")
	id := readID(1, "", first)
	for name, isMet := range map[string]bool{
		"the first usable default counts": id == readID(1, "", missing, empty, first, second),
		"the line ending is ignored":      id == readID(1, writeFile("A1\r\n"), second),
		"another serial number differs":   id != readID(1, second, first),
		"another key differs":             id != readID(2, "", first),
		"no serial number gives no ID":    readID(1, "", missing) == 0 && readID(1, empty, first) == 0,
	} {
		if !isMet {
			t.Errorf("expected that %s", name)
		}
	}
	if _, err := readMachineID(identity.PublicKey{}, missing, []string{first}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing machine_id_file gives the error %v, expected %v", err, fs.ErrNotExist)
	}
}
