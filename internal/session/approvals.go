package session

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// ForgetApprovals forgets what the councillors have said that they keep.
func (s *Session) ForgetApprovals() {
	for _, id := range s.charter().Councillors() {
		s.peer(id).approvals = map[charter.Firm][]byte{}
	}
}

// AskApprovals asks each councillor for those of the firms' approvals that it has yet to give. own is for it to keep as this client's firm's, unless nil.
func (s *Session) AskApprovals(own []byte) {
	c := s.charter()
	for _, id := range c.Councillors() {
		for firm := range charter.Firm(c.Firms()) {
			ask := &frame.Approval{Firm: firm}
			if firm == c.Member(s.signer.Member).Firm {
				ask.Signed = own
			}
			if _, isGiven := s.peer(id).approvals[firm]; !isGiven {
				s.send(id, ask)
			}
		}
	}
}

func (s *Session) takeApproval(p *peer, f *frame.Approval) {
	if p.approvals != nil && int(f.Firm) < s.charter().Firms() {
		p.approvals[f.Firm] = f.Signed
	}
}

// Approvals returns the unchecked word of each councillor that has answered for every firm, and how many others may yet do so.
func (s *Session) Approvals() (answers []map[charter.Firm][]byte, awaited int) {
	for _, id := range s.charter().Councillors() {
		if p := s.peer(id); len(p.approvals) == s.charter().Firms() {
			answers = append(answers, p.approvals)
		} else if !p.down {
			awaited++
		}
	}
	return answers, awaited
}
