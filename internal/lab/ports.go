package lab

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const loopback = "127.0.0.1"

// Kernels give outgoing connections ports from 32768 up, so none of those can
// take the port of a server while it is down.
const firstPort, endPort = 10000, 32768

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

// pick reserves any port.
func (p *ports) pick() (port int, err error) {
	for range 1000 {
		if port = firstPort + rand.IntN(endPort-firstPort); p.held[port] != nil {
			continue
		}
		if err = p.reserve(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no free port from %d to %d (%w): stop other unions, or raise the limit on open files", firstPort, endPort-1, err)
}

func (p *ports) release() {
	for _, token := range p.held {
		_ = token.Close()
	}
	p.held = nil
}

func onLoopback(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }
