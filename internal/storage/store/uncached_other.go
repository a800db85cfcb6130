//go:build !linux

package store

import "errors"

// ReadUncached implements FS.
func (f *OSFS) ReadUncached(string, int) ([]byte, error) { return nil, errors.ErrUnsupported }
