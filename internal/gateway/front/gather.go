package front

import (
	"bufio"
	"net"
	"net/http"
	"sync"
)

var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*smallReply) }}

// A gathering connection can send an answer of HTTP/1 with one system call. The HTTP server
// makes one for each 4 KiB, and a receipt nearly fills the first.
type gathering struct {
	net.Conn
	gathered *bufio.Writer // while an answer is being written
	framing  framing
}

func (g *gathering) Read(b []byte) (int, error) {
	n, err := g.Conn.Read(b)
	g.framing.scan(b[:n])
	return n, err
}

func (g *gathering) Write(b []byte) (int, error) {
	if g.gathered != nil {
		return g.gathered.Write(b)
	}
	return g.Conn.Write(b)
}

// gather sends all that a handler's write gives to w. It drops errors, which mean that the caller has gone.
func (g *gathering) gather(w http.ResponseWriter, write func()) {
	g.gathered = gatherers.Get().(*bufio.Writer)
	g.gathered.Reset(g.Conn)
	write()
	w.(http.Flusher).Flush()
	if g.gathered.Flush() != nil {
		_ = g.Close() // or the server would go on after half an answer
	}
	gatherers.Put(g.gathered)
	g.gathered = nil
}
