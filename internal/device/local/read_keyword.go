package local

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	readPrefix = ":read."
	// tokenFileSuffix follows the socket's path in the name of the token file.
	tokenFileSuffix = ".positions"
	// sealFileSuffix follows the token file's path in the name of the file with its result of computeSeal.
	sealFileSuffix = ".seal"
	// maxExclusionCount bounds the token file. A further exclusion ends its token.
	maxExclusionCount = 256
	bootIDPath        = "/proc/sys/kernel/random/boot_id"
)

// readKeywords issues and resolves the keywords of the earlier frames in a position: ":read.START" and ":read.START.FILE".
//
// A program that presents a position states that it has handled those frames, except the ones that another commit has excluded.
// This start of the node knows the exclusions, and so resolves each keyword with its START. A later start may have lost them.
// It resolves FILE while the token file matches its seal. That file gets each exclusion, or is deleted, before the exclusion is acknowledged.
// Any other keyword means "skipped": that can lose a receipt, but cannot invent one.
type readKeywords struct {
	startKeyword string

	mutex sync.Mutex
	// path is that of the token file, or empty. stored is its content, and zero unless the file exists.
	path   string
	stored tokenFile
	// inherited is the content that this start has found.
	inherited         tokenFile
	subscriptionCount int
}

type tokenFile struct {
	Token string `json:"token"`
	// Exclusions has all since Token was drawn.
	Exclusions []exclusion `json:"exclusions,omitempty"`
}

func newReadKeywords() *readKeywords {
	return &readKeywords{startKeyword: readPrefix + strings.ToLower(rand.Text()[:10])}
}

// computeSeal returns the content of the file at path, and a digest that no copy of it has. Neither does a later boot, which may be from an old volume.
func computeSeal(path string) (content, seal []byte, err error) {
	var status unix.Stat_t
	bootID, bootErr := os.ReadFile(bootIDPath)
	content, err = os.ReadFile(path)
	err = cmp.Or(bootErr, err, unix.Stat(path, &status))
	digest := sha256.Sum256(fmt.Append(nil, bootID, content, status.Ino, status.Ctim))
	return content, digest[:], err
}

// loadFileToken precedes the first request.
func (k *readKeywords) loadFileToken(socketPath string) {
	k.path = socketPath + tokenFileSuffix
	content, seal, err := computeSeal(k.path)
	storedSeal, sealErr := os.ReadFile(k.path + sealFileSuffix)
	var found tokenFile
	if cmp.Or(err, sealErr) == nil && bytes.Equal(seal, storedSeal) && json.Unmarshal(content, &found) == nil {
		k.stored, k.inherited = found, found
	}
}

// writeFiles needs no sync, since a power loss also ends the token.
func (k *readKeywords) writeFiles(file tokenFile) error {
	content, err := json.Marshal(file)
	if err := cmp.Or(err, os.WriteFile(k.path, content, 0o600)); err != nil {
		return err
	}
	_, seal, err := computeSeal(k.path)
	if err == nil {
		err = os.WriteFile(k.path+sealFileSuffix, seal, 0o600)
	}
	if err == nil {
		k.stored = file
	}
	return err
}

// createFileToken lets the later frames outlast this start, unless the disk refuses the file.
func (k *readKeywords) createFileToken() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.path != "" && k.stored.Token == "" {
		_ = k.writeFiles(tokenFile{Token: strings.ToLower(rand.Text()[:10])}) // The frames then lose only receipts.
	}
}

// storeExclusions adds to the token file, or deletes it if that is full or unwritable.
func (k *readKeywords) storeExclusions(added []exclusion) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.stored.Token == "" {
		return nil
	}
	if all := slices.Concat(k.stored.Exclusions, added); len(all) <= maxExclusionCount && k.writeFiles(tokenFile{k.stored.Token, all}) == nil {
		return nil
	}
	if err := os.Remove(k.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a stored position could make the skipped message applied after a restart: %w", err)
	}
	k.stored = tokenFile{}
	return nil
}

// getKeyword returns the keyword of a frame that is about to be written.
func (k *readKeywords) getKeyword() string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return strings.TrimSuffix(k.startKeyword+"."+k.stored.Token, ".")
}

// issueSubscriptionKeyword returns a new keyword that only this start resolves.
func (k *readKeywords) issueSubscriptionKeyword() string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.subscriptionCount++
	return fmt.Sprintf("%s-%d", k.startKeyword, k.subscriptionCount)
}

// cutKeyword returns the parts of element around its keyword, if that states handled frames.
func (k *readKeywords) cutKeyword(element string) (idText, keyword, rest string, isResolved bool) {
	start := strings.Index(element, readPrefix)
	if start < 0 {
		return "", "", "", false
	}
	end := start + strings.IndexAny(element[start:]+"=", "=@")
	keyword = element[start:end]
	isResolved = strings.HasPrefix(keyword, k.startKeyword) || k.inherited.Token != "" && strings.HasSuffix(keyword, "."+k.inherited.Token)
	return element[:start], keyword, element[end:], isResolved
}

// listInheritedExclusions returns the exclusions that apply to a resolved keyword, and that this start of the node may not know.
func (k *readKeywords) listInheritedExclusions(keyword string) []exclusion {
	if strings.HasPrefix(keyword, k.startKeyword) {
		return nil
	}
	return k.inherited.Exclusions
}
