package main

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
)

func TestRevokeRejectsTextThatIsNoTokenID(t *testing.T) {
	o, id := startOperator(t), "A"+rand.Text()[1:]
	for _, text := range []string{"admin", strings.ToLower(id), id[:20]} {
		o.runCommand("tokens revoke "+text, cli.ExitCodeError, "neither a token nor")
	}
	for _, text := range []string{id, "0123456789abcdef"} {
		o.runCommand("tokens revoke "+text, 0, "revoked")
	}
}
