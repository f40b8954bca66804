package council

import (
	"sync"

	"quayside.example/ledgerwatch/charter"
)

// gates let in one frame at a time from each firm's servers, and one from its clients.
//
// Each connection has a goroutine, and those take the node's lock and the processors in turn. So with a thousand
// at work, every step of the log would wait for all of them (journal/bugs/bug-h1285-the-log-behind-a-thousand-servers.md).
type gates struct{ byName sync.Map }

type gateName struct {
	firm charter.Firm
	role charter.Role
}

// pass runs handle in the sender's turn. Councillors do not wait.
func (g *gates) pass(sender *charter.Member, handle func()) {
	if sender.Role != charter.Councillor {
		gate, _ := g.byName.LoadOrStore(gateName{sender.Firm, sender.Role}, new(sync.Mutex))
		gate.(*sync.Mutex).Lock()
		defer gate.(*sync.Mutex).Unlock()
	}
	handle()
}
