//go:build !linux

package main

import (
	"errors"
	"syscall"
)

func tiedToChecker() *syscall.SysProcAttr { return nil }

func allowedCores() []string { return nil }

func limitFileSize(int, uint64) error { return errors.ErrUnsupported }
