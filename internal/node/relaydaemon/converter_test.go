package relaydaemon

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestConverterReportsTheErrorOfItsOutput(t *testing.T) {
	program := filepath.Join(t.TempDir(), ConverterName)
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec head -c 10000000 /dev/zero\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := (Converter{Program: program}).Convert("s00", protocol.TransferSettings{}, fullDisk{}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the error is %v, expected ENOSPC", err)
	}
}
