//go:build !linux

package main

import (
	"errors"
	"syscall"
)

func tiedToChecker() *syscall.SysProcAttr { return nil }

func lastCores(int) string {
	panic(aborted{errors.New("a union can be held to a few cores only on Linux")})
}
