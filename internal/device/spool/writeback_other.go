//go:build !linux

package spool

import "os"

// allocateBlocks leaves the allocation to the sync of the file.
func allocateBlocks(*os.File) error { return nil }
