//go:build !linux

package devnet

import "os/exec"

func startCommand(command *exec.Cmd) error { return command.Start() }
