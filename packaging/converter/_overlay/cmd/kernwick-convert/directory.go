package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// readOnlyDirectory is a store.FS that cannot change anything. It takes no lock, because the gateway holds that.
type readOnlyDirectory string

func (d readOnlyDirectory) Open(name string) (store.File, error) {
	file, err := os.Open(filepath.Join(string(d), name))
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file}, nil
}

func (d readOnlyDirectory) List() (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (readOnlyDirectory) Create(string) (store.File, error)        { return nil, syscall.EROFS }
func (readOnlyDirectory) Rename(_, _ string) error                 { return syscall.EROFS }
func (readOnlyDirectory) Remove(string) error                      { return syscall.EROFS }
func (readOnlyDirectory) SyncDirectory() error                     { return nil }
func (readOnlyDirectory) Close() error                             { return nil }
func (readOnlyDirectory) ReadUncached(string, int) ([]byte, error) { return nil, errors.ErrUnsupported }

type readOnlyFile struct{ *os.File }

func (readOnlyFile) Sync() error { return nil }

func (f readOnlyFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// readOnlyHandler drops the errors with which a log reports that it cannot write to a readOnlyDirectory.
type readOnlyHandler struct{ slog.Handler }

func (h readOnlyHandler) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if err, isError := attribute.Value.Any().(error); isError && errors.Is(err, syscall.EROFS) {
			return nil
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (h readOnlyHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return readOnlyHandler{h.Handler.WithAttrs(attributes)}
}
