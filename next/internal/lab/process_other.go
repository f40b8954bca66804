//go:build !linux

package lab

import "syscall"

// tiedToLab keeps the terminal's interrupt for the lab, which then stops its
// children. Only Linux can also end them when the lab is killed outright.
func tiedToLab() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func awaitPaused(int) {}
