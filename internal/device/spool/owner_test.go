package spool

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
)

const testOwner = "robot-1"

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	directory := t.TempDir()
	if err := openSpool(t, directory).Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(directory, "robot-2", kernwick.Cursor{}); err == nil || !strings.Contains(err.Error(), testOwner) {
		t.Fatalf("error = %v, expected one that names the owner", err)
	}
	openSpool(t, directory)
}

func TestDirectoryOfAnotherFleetIsRefused(t *testing.T) {
	directory := t.TempDir()
	for _, fleet := range []string{"", "aa", "", "aa", "bb"} {
		opened, err := Open(directory, FormatOwner(testOwner, fleet), kernwick.Cursor{})
		if err == nil {
			err = opened.Close()
		}
		if (err != nil) != (fleet == "bb") {
			t.Fatalf("fleet %q got the error %v", fleet, err)
		}
	}
}
