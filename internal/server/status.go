package server

import (
	"quayside.example/ledgerwatch/internal/frame"
)

// Status returns the server's account of itself.
func (n *Node) Status(round uint64) *frame.Status {
	status := &frame.Status{Round: round, LogBytes: n.log.Bytes(), Served: n.replies, Charter: n.charter().Hash(), Summary: n.docket.Summary()}
	status.CPU, status.Sent = n.Usage()
	status.Detained = uint64(n.docket.Detained())
	if n.Space != nil {
		status.DiskFree, status.DiskSize = n.Space()
	}
	status.AuditLag = n.witness.Lag(n.reaches)
	for _, s := range n.shards {
		if s.recovering() {
			status.Recovering++
		}
		if !s.seated {
			continue
		}
		if len(s.successors) > 0 && len(status.Moves) < frame.MaxWaits {
			status.Moves = append(status.Moves, frame.Wait{Shard: s.id, For: s.successors[0]})
		}
		if v := s.replica.View(); v.Waiting {
			status.Waiting++
			for i := range s.fellows {
				if f := &s.fellows[i]; !v.Peers[f.seat].Vouched && len(status.Waits) < frame.MaxWaits {
					status.Waits = append(status.Waits, frame.Wait{Shard: s.id, For: f.peer.id})
				}
			}
		} else if v.Lead == s.seat && (s.followed(&v, 0) || s.followed(&v, 1)) {
			status.Leads++
		}
	}
	return status
}
