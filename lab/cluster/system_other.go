//go:build !linux

package cluster

import (
	"errors"
	"os/exec"
	"syscall"
)

// These let the binary build on other systems. Start fails there before it calls them, for lack of /proc.

func (*process) newAttributes() *syscall.SysProcAttr { return nil }

func syncFileSystem(string) error { return errors.ErrUnsupported }

func raiseOwnPriority() {}

func listAllowedCores() []int { return nil }

func (p *process) startScheduled(command *exec.Cmd) error { return command.Start() }
