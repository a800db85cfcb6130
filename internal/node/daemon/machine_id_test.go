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
		if (id == 0) != errors.Is(err, errNoMachineID) {
			t.Fatalf("ID %d comes with the error %v", id, err)
		}
		return id
	}
	first, second, empty, missing := writeFile("A1B2\x00"), writeFile("B2C3\n"), writeFile("\n"), filepath.Join(t.TempDir(), "missing")
	placeholder := writeFile("03000200-0400-0500-0006-000700080009\n")
	writeInterface := func(addressType string) string {
		directory := t.TempDir()
		if err := errors.Join(
			os.WriteFile(filepath.Join(directory, "address"), []byte("dc:a6:32:01:9b:4f\n"), 0o600),
			os.WriteFile(filepath.Join(directory, "addr_assign_type"), []byte(addressType+"\n"), 0o600),
		); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(directory, "address")
	}
	id := readID(1, "", first)
	for name, isMet := range map[string]bool{
		"the first usable default counts": id == readID(1, "", missing, empty, first, second),
		"the line ending is ignored":      id == readID(1, writeFile("A1B2\r\n"), second),
		"another serial number differs":   id != readID(1, second, first),
		"another key differs":             id != readID(2, "", first),
		"a placeholder is passed over":    id == readID(1, "", placeholder, first) && readID(1, placeholder) == 0,
		"a generated address gives no ID": readID(1, writeInterface("3")) == 0 && readID(1, writeInterface("0")) != 0,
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
