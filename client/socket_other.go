//go:build !linux

package client

import "syscall"

func limitUnsentBytes(string, string, syscall.RawConn) error { return nil }
