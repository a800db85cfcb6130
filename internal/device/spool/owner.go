package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// ownerFileName holds one line with the SITE/NAME of the node whose entries the directory has.
const ownerFileName = "owner"

// claimDirectory refuses the directory of another node, whose cursor would skip this node's messages.
func (s *Spool) claimDirectory(owner string) error {
	content, err := store.ReadFile(s.hidden, ownerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return store.ReplaceFile(s.hidden, ownerFileName, []byte(owner+"\n"))
	}
	if stored := strings.TrimSpace(string(content)); err == nil && stored != owner {
		return fmt.Errorf("%s belongs to the node %q, and this node is %q; use another directory, or delete %s", s.directory, stored, owner, s.getHiddenPath(""))
	}
	return err
}
