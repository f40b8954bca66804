package transport

import (
	"crypto/tls"
	"slices"
)

// TCP acknowledges a frame in a packet of its own, unless another soon goes the other way on the same connection. Under
// load those packets were a fifth of all. So a server's answer goes back on the connection that the asker has dialled, if it can do so at once.
// If that connection breaks, the asker is told, and it is the one that waits.
//
// The server's own connection to the asker must be open too, and lead to the same process. So an answer goes nowhere that another frame could not.

// Back is added to the Fast or the Urgent lane for a frame that answers one which came on that lane.
// Such a frame may pass any other to the same server, or be passed by it.
const Back Lane = 4

// readsBack is in the certificate of a program that reads frames on a connection that it has dialled. Any other would end that connection.
const readsBack = "reads answers"

// A backName names the connection that one process has dialled on one lane.
type backName struct {
	linkName
	process string
}

// processOf tells apart the processes that have one key.
func processOf(state tls.ConnectionState) string {
	return string(state.PeerCertificates[0].SerialNumber.Bytes())
}

// carriesBack reports whether answers may go back on a connection between servers.
func (c *conn) carriesBack() bool {
	return c.lane != Bulk && slices.Contains(c.tls.ConnectionState().PeerCertificates[0].Subject.OrganizationalUnit, readsBack)
}

func (c *conn) backName() backName {
	return backName{linkName{c.peer.Member, c.lane}, processOf(c.tls.ConnectionState())}
}

// readAndAnswer reads a connection that a server has dialled, and has answers written to it, until it ends.
func (c *conn) readAndAnswer() error {
	if !c.carriesBack() {
		return c.read()
	}
	name := c.backName()
	c.t.inbound.backs.Store(name, c.queue)
	defer c.t.inbound.backs.CompareAndDelete(name, c.queue)
	return c.exchange(c.queue, 0)
}

// writeBack takes answers for the server that a queue sends to, if they can go back at once.
func (q *queue) writeBack(frames []outgoing) (taken bool) {
	own := q.dialled.Load()
	if own == nil || own.ctx.Err() != nil {
		return false
	}
	found, _ := own.t.inbound.backs.Load(own.back)
	back, ok := found.(*queue)
	if !ok || !back.writeNow(frames) {
		return false
	}
	own.used.Store(true) // or it would be closed as idle
	return true
}
