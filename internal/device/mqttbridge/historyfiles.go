package mqttbridge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	historyFileExtension = ".json"
	// historyFlushInterval is the delay of the changes that no publication waits for, and of the repetition of a failed write.
	historyFlushInterval = time.Second
)

// historyFile is one sender's part of a gapHistory, in Config.HistoryDirectory.
type historyFile struct {
	// Fleet is empty if the node is of an earlier release.
	Fleet  string `json:"fleet"`
	Sender string `json:"sender"`
	// Gaps has the format of gapsProperty.
	Gaps          string        `json:"gaps,omitempty"`
	EpochRanges   []epochRange  `json:"epoch_ranges,omitempty"`
	RecoveredTail recoveredTail `json:"recovered_tail,omitzero"`
	// PositionedNotice is the payload of a gap notice that the broker may retain with its position.
	PositionedNotice json.RawMessage `json:"positioned_notice,omitempty"`

	// storedContent is the encoding that is on the disk.
	storedContent []byte
	isDirty       bool
}

// getFile requires the mutex.
func (h *gapHistory) getFile(sender string) *historyFile {
	if h.files == nil {
		h.files = map[string]*historyFile{}
	}
	if h.files[sender] == nil {
		h.files[sender] = &historyFile{Sender: sender}
	}
	return h.files[sender]
}

func (h *gapHistory) setPositionedNotice(sender string, payload []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	file := h.getFile(sender)
	file.PositionedNotice, file.isDirty = payload, true
}

// loadHistoryFiles adds the stored ranges, and returns the notices that the broker may retain with their position.
func (s *session) loadHistoryFiles() (notices []*paho.Publish) {
	entries, failure := os.ReadDir(s.config.HistoryDirectory)
	if errors.Is(failure, os.ErrNotExist) {
		return nil
	}
	s.gaps.mutex.Lock()
	defer s.gaps.mutex.Unlock()
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != historyFileExtension {
			continue
		}
		file, err := readHistoryFile(filepath.Join(s.config.HistoryDirectory, entry.Name()))
		if failure = errors.Join(failure, err); err != nil || file.Fleet != s.fleet && file.Fleet != "" && s.fleet != "" {
			continue
		}
		*s.gaps.getFile(file.Sender) = file
		s.gaps.parseRanges(file.Sender, file.Gaps)
		var description local.Description
		if json.Unmarshal(file.PositionedNotice, &description) == nil {
			notices = append(notices, &paho.Publish{
				Topic: s.topics.gapsPrefix + file.Sender, Payload: file.PositionedNotice, Properties: buildProperties(description.ID, &s.topics),
			})
		}
	}
	if failure != nil {
		s.logHistoryError(failure)
	}
	return notices
}

func readHistoryFile(path string) (file historyFile, err error) {
	if file.storedContent, err = os.ReadFile(path); err != nil {
		return file, err
	}
	if err := json.Unmarshal(file.storedContent, &file); err != nil {
		return file, &os.PathError{Op: "parse", Path: path, Err: err}
	}
	return file, nil
}

// storeHistoryFile makes the history of sender durable, if it has changed. A failure must not
// withhold a closure from the consumer, so flushHistoryFiles repeats the write.
func (s *session) storeHistoryFile(sender string) {
	s.historyWriteMutex.Lock()
	defer s.historyWriteMutex.Unlock()
	s.gaps.mutex.Lock()
	file := s.gaps.getFile(sender)
	file.Fleet, file.Gaps, file.isDirty = s.fleet, s.gaps.formatRanges(sender), false
	content, err := json.Marshal(file)
	s.gaps.mutex.Unlock()
	if s.config.HistoryDirectory == "" || bytes.Equal(content, file.storedContent) {
		return
	}
	if _, statErr := os.Stat(s.config.HistoryDirectory); err == nil && statErr != nil {
		err = store.CreateDirectory(s.config.HistoryDirectory, 0o700)
	}
	if err == nil {
		digest := sha256.Sum256([]byte(sender))
		err = store.ReplaceOSFile(filepath.Join(s.config.HistoryDirectory, hex.EncodeToString(digest[:16])+historyFileExtension), content, 0o600)
	}
	if err == nil {
		file.storedContent = content
	} else if !s.isHistoryFailing {
		s.logHistoryError(err)
	}
	s.isHistoryFailing = err != nil
	s.gaps.mutex.Lock()
	defer s.gaps.mutex.Unlock()
	file.isDirty = file.isDirty || err != nil
}

func (h *gapHistory) listDirtySenders() (senders []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for sender, file := range h.files {
		if file.isDirty {
			senders = append(senders, sender)
		}
	}
	return senders
}

// flushHistoryFiles stores the changed files periodically, and when ctx ends.
func (s *session) flushHistoryFiles(ctx context.Context) {
	for isLast := false; !isLast; {
		select {
		case <-time.After(historyFlushInterval):
		case <-ctx.Done():
			isLast = true
		}
		for _, sender := range s.gaps.listDirtySenders() {
			s.storeHistoryFile(sender)
		}
	}
}

func (s *session) logHistoryError(err error) {
	s.config.Logger.Warn("--history-directory is unusable, so a message that a consumer skips after a wipe of the node can be reported as applied",
		"history_directory", s.config.HistoryDirectory, "error", err)
}
