package gateway

import (
	"net"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/trial"
	"quayside.example/ledgerwatch/internal/tuning"
)

// To wake for a request costs more than to serve it, and a busy client sends nothing
// before its next batch anyway. So requests gather in their sockets until then.
type pacedListener struct {
	net.Listener
	client *client.Client
}

// Accept returns a connection on which requests gather.
func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !trial.On("PACED") {
		return tuning.Conn(conn), nil
	}
	return tuning.Paced(conn, l.client.NextBatch), nil
}
