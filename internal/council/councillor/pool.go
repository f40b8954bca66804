package councillor

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/transport"
)

// poolRows is how many of a firm's proposals may wait. Its servers send the others again.
const poolRows = BlockRows

// A pool holds what is valid now, and waits for a block: one proposal for a shard, and one amendment.
type pool struct {
	proposals map[charter.Shard]*closing.Proposal
	queues    [][]charter.Shard // by the firm that first sent a shard's, oldest first
	amendment *approved
	amender   transport.Peer // who waits for that
}

// add keeps a proposal if there is room. It takes the place of an earlier one, whose members may be gone by now.
func (p *pool) add(firm charter.Firm, proposal *closing.Proposal) {
	s := proposal.Next.Shard
	if p.proposals[s] == nil {
		for len(p.queues) <= int(firm) {
			p.queues = append(p.queues, nil)
		}
		if len(p.queues[firm]) >= poolRows {
			return
		}
		p.queues[firm] = append(p.queues[firm], s)
	}
	p.proposals[s] = proposal
}

// inTurn returns a block's worth of proposals, one from each firm in turn. So wherever the list is cut, firms have equal shares.
func (p *pool) inTurn() (list []*closing.Proposal) {
	for place := 0; len(list) < min(BlockRows, len(p.proposals)); place++ {
		for _, queue := range p.queues {
			if place < len(queue) && len(list) < BlockRows {
				list = append(list, p.proposals[queue[place]])
			}
		}
	}
	return list
}

func (p *pool) drop(isVoid func(*closing.Proposal) bool) {
	for firm, queue := range p.queues {
		for _, s := range queue {
			if isVoid(p.proposals[s]) {
				delete(p.proposals, s)
			}
		}
		p.queues[firm] = slices.DeleteFunc(queue, func(s charter.Shard) bool { return p.proposals[s] == nil })
	}
}

// sweep drops from the pool what no block could take any more, or the log would never rest.
func (n *Node) sweep(isAmended bool) {
	c, now := n.inForce.Charter(), n.time()
	n.pool.drop(func(p *closing.Proposal) bool {
		present := n.table.present(c, p.Next.Shard)
		mayHaveChanged := isAmended || p.Next.Number != present.Number+1 || p.Next.Era != present.Era
		return mayHaveChanged && p.Check(n.inForce, present, now) != nil
	})
	if a := n.pool.amendment; a != nil && (isAmended || n.table.checkClosers(c, a.after, now) != nil) {
		n.pool.amendment = nil
		n.takeAmendment(n.pool.amender, a.signed) // which now answers
	}
}
