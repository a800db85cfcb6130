package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// ownerFileName holds one line with the owner of the directory's entries.
const ownerFileName = "owner"

// FormatOwner returns the text that identifies a node, also after its transfer to another site. fleet is empty if the node does not report it.
func FormatOwner(name, fleet string) string { return strings.TrimSpace(name + " " + fleet) }

// claimDirectory refuses the directory of another node, whose cursor would skip this node's messages.
func (s *Spool) claimDirectory(owner string) error {
	content, err := store.ReadFile(s.hidden, ownerFileName)
	switch stored := strings.TrimSpace(string(content)); {
	case errors.Is(err, fs.ErrNotExist), err == nil && strings.HasPrefix(owner, stored+" "):
		return store.ReplaceFile(s.hidden, ownerFileName, []byte(owner+"\n"))
	case err == nil && stored != owner && !strings.HasPrefix(stored, owner+" "):
		return fmt.Errorf("%s belongs to the node and fleet %q, and this node is %q; use another directory, or delete %s", s.directory, stored, owner, s.getHiddenPath(""))
	}
	return err
}
