package store

import "strings"

// WithPrefix returns the part of files whose names start with prefix, without
// that prefix. Closing the result leaves files open.
func WithPrefix(files FS, prefix string) FS { return prefixFS{files, prefix} }

type prefixFS struct {
	files  FS
	prefix string
}

func (p prefixFS) Create(name string) (File, error) { return p.files.Create(p.prefix + name) }

func (p prefixFS) Open(name string) (File, error) { return p.files.Open(p.prefix + name) }

func (p prefixFS) Rename(oldName, newName string) error {
	return p.files.Rename(p.prefix+oldName, p.prefix+newName)
}

func (p prefixFS) Remove(name string) error { return p.files.Remove(p.prefix + name) }

func (p prefixFS) List() ([]string, error) {
	all, err := p.files.List()
	var names []string
	for _, name := range all {
		if rest, found := strings.CutPrefix(name, p.prefix); found {
			names = append(names, rest)
		}
	}
	return names, err
}

func (p prefixFS) ReadUncached(name string, size int) ([]byte, error) {
	return p.files.ReadUncached(p.prefix+name, size)
}

func (p prefixFS) SyncDirectory() error { return p.files.SyncDirectory() }

func (p prefixFS) GetReserve() *Reserve { return p.files.GetReserve() }

func (p prefixFS) Close() error { return nil }
