//go:build !linux

package main

import "syscall"

func tiedToChecker() *syscall.SysProcAttr { return nil }

func allowedCores() []string { return nil }
