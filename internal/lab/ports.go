package lab

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
)

const loopback = "127.0.0.1"

const firstPort, endPort = 10000, 1 << 16

// outgoing is the range of ports that the kernel gives to outgoing connections,
// any of which could take the port of a server while it is down.
var outgoing = sync.OnceValues(func() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 32768, endPort - 1 // covers the other kernels' defaults
	}
	return low, high
})

// ports reserves TCP ports against other labs by holding the UDP port of the
// same number. That lasts while a server is down, and ends when the lab dies.
type ports struct{ held map[int]net.PacketConn }

// reserve takes a port that nobody listens on and no other lab has reserved.
func (p *ports) reserve(port int) error {
	if p.held[port] != nil {
		return nil
	}
	address := onLoopback(port)
	token, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	probe, err := net.Listen("tcp", address)
	if err != nil {
		_ = token.Close()
		return err
	}
	if p.held == nil {
		p.held = map[int]net.PacketConn{}
	}
	p.held[port] = token
	return probe.Close()
}

// pick reserves any port: one outside the outgoing range, if that leaves some.
func (p *ports) pick() (port int, err error) {
	low, high := outgoing()
	below, above := max(low-firstPort, 0), endPort-max(high+1, firstPort)
	for try := range 2000 {
		if try >= 1000 || below+above == 0 {
			port = firstPort + rand.IntN(endPort-firstPort)
		} else if nth := nextTurn() % (below + above); nth < below {
			port = firstPort + nth
		} else {
			port = endPort - above + nth - below
		}
		if p.held[port] != nil {
			continue
		}
		if err = p.reserve(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no free port from %d to %d (%w): stop other unions, or raise the limit on open files", firstPort, endPort-1, err)
}

// nextTurn counts the ports that all of this user's labs have picked, by the length of a file.
// They take ports in turn, so those of a lab that is stopped, or only prepared, are the last to be taken again.
func nextTurn() int {
	dir, err := os.UserCacheDir()
	if err != nil {
		return rand.Int()
	}
	if f, err := os.OpenFile(filepath.Join(dir, "ledgerwatch-lab-ports"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		defer f.Close()
		if _, err := f.WriteString("."); err == nil {
			turn, _ := f.Seek(0, io.SeekCurrent)
			return int(turn)
		}
	}
	return rand.Int()
}

func (p *ports) free() {
	for _, token := range p.held {
		_ = token.Close()
	}
	p.held = nil
}

// ReserveAddress picks an address on loopback as a lab does, and keeps labs off it until release is called.
func ReserveAddress() (address string, release func(), err error) {
	var p ports
	port, err := p.pick()
	return onLoopback(port), p.free, err
}

func onLoopback(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }
