package main

import (
	"fmt"
	"net"
	"os"
	"sync/atomic"
)

var portsTaken atomic.Int32

// freePort returns the first of two ports, below those that the lab and the kernel pick.
func freePort() int {
	for range 1000 {
		port := 5000 + os.Getpid()%100*40 + 2*int(portsTaken.Add(1))
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			l.Close()
			return port
		}
	}
	panic("no port from 5000 on is free")
}

func freeAddress() string { return fmt.Sprint("127.0.0.1:", freePort()) }
