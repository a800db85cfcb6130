package store

import (
	"errors"
	"slices"
	"syscall"
)

const (
	// unreadableFill replaces bytes that cannot be read. It is not zero, which would look like an incomplete write.
	unreadableFill = 0xff
	// TemporarySuffix marks the file that ReplaceFile is writing.
	TemporarySuffix = ".new"
)

// IsMediaError reports whether err means that the device or the file system has lost stored data.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// ReadContent copies all of file to the start of buffer, which grows if needed and may be
// nil. It replaces each page that has a media error with bytes that fail the caller's checksums.
func ReadContent(file File, buffer []byte) ([]byte, error) {
	content, _, err := readPages(file, buffer)
	return content, err
}

func readPages(file File, buffer []byte) (content []byte, hasUnreadablePage bool, err error) {
	size, err := file.Size()
	if err != nil {
		return nil, false, err
	}
	content = slices.Grow(buffer[:0], int(size))[:size]
	readCount, _ := file.ReadAt(content, 0) // The loop repeats a failed read.
	for offset := readCount; offset < len(content); {
		page := content[offset:min((offset/pageBytes+1)*pageBytes, len(content))]
		if count, err := file.ReadAt(page, int64(offset)); IsMediaError(err) {
			hasUnreadablePage = true
			for index := range page {
				page[index] = unreadableFill
			}
		} else if count < len(page) {
			return nil, false, err
		}
		offset += len(page)
	}
	return content, hasUnreadablePage, nil
}

// ReadFile is ReadContent of the file name.
func ReadFile(files FS, name string) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	content, err := ReadContent(file, nil)
	return content, errors.Join(err, file.Close())
}

// ReplaceFile atomically and durably gives name the content, in a new file.
func ReplaceFile(files FS, name string, content []byte) error {
	temporaryName := name + TemporarySuffix
	file, err := files.Create(temporaryName)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = files.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, files.Remove(temporaryName))
	}
	return files.SyncDirectory()
}
