package local

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	readPrefix = ":read."
	// tokenFileSuffix follows the socket's path in the name of the token file.
	tokenFileSuffix = ".positions"
	bootIDPath      = "/proc/sys/kernel/random/boot_id"
)

// readKeywords issues and resolves the keywords of the earlier frames in a position: ":read.START" and ":read.START.FILE".
//
// A program that presents a position states that it has handled those frames, except the ones that another commit has excluded.
// This start of the node knows the exclusions, and so resolves each keyword with its START. A later start may have lost them.
// It resolves FILE while the token file exists, which is deleted before an exclusion is acknowledged.
// Any other keyword means "skipped": that can lose a receipt, but cannot invent one.
type readKeywords struct {
	startKeyword string

	mutex sync.Mutex
	// path is that of the token file, or empty. fileToken is empty unless the file exists.
	path, fileToken string
	// inheritedToken is the fileToken that this start has found.
	inheritedToken    string
	subscriptionCount int
}

func newReadKeywords() *readKeywords {
	return &readKeywords{startKeyword: readPrefix + strings.ToLower(rand.Text()[:10])}
}

// computeFileToken returns "" if the file is missing. No copy of the file has its token, and neither does a later boot, which may be from an old volume.
func computeFileToken(path string) string {
	var status unix.Stat_t
	bootID, bootErr := os.ReadFile(bootIDPath)
	content, err := os.ReadFile(path)
	if cmp.Or(bootErr, err, unix.Stat(path, &status)) != nil || len(content) == 0 {
		return ""
	}
	digest := sha256.Sum256(fmt.Append(nil, bootID, content, status.Ino, status.Ctim))
	return fmt.Sprintf("%x", digest[:5])
}

// loadFileToken precedes the first request.
func (k *readKeywords) loadFileToken(socketPath string) {
	k.path = socketPath + tokenFileSuffix
	k.fileToken = computeFileToken(k.path)
	k.inheritedToken = k.fileToken
}

// createFileToken lets the later frames outlast this start, unless the disk refuses the file.
func (k *readKeywords) createFileToken() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.path != "" && k.fileToken == "" && os.WriteFile(k.path, []byte(rand.Text()), 0o600) == nil {
		k.fileToken = computeFileToken(k.path)
	}
}

// revokeFileToken needs no sync, since a power loss also ends the token.
func (k *readKeywords) revokeFileToken() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.fileToken == "" {
		return nil
	}
	if err := os.Remove(k.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a stored position could make the skipped message applied after a restart: %w", err)
	}
	k.fileToken = ""
	return nil
}

// getKeyword returns the keyword of a frame that is about to be written.
func (k *readKeywords) getKeyword() string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return strings.TrimSuffix(k.startKeyword+"."+k.fileToken, ".")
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
	isResolved = strings.HasPrefix(keyword, k.startKeyword) || k.inheritedToken != "" && strings.HasSuffix(keyword, "."+k.inheritedToken)
	return element[:start], keyword, element[end:], isResolved
}
