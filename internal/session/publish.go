package session

import (
	"fmt"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// Publish sends every councillor an amendment that the firms have signed. Once that is certified, the session learns it like any other.
func (s *Session) Publish(signed []byte) {
	for _, id := range s.charter().Councillors() {
		s.peer(id).refusal = nil
		s.send(id, &frame.Amend{Signed: signed})
	}
}

// Refusals returns the councillors' reasons, if so many have refused an amendment since it was last sent that the rest are no quorum.
func (s *Session) Refusals(signed []byte) (reasons []string) {
	c, hash := s.charter(), wire.Sum(signed)
	for _, id := range c.Councillors() {
		if f := s.peer(id).refusal; f != nil && f.Of == hash {
			reasons = append(reasons, fmt.Sprintf("%s says %q", c.Called(id), f.Reason))
		}
	}
	if len(c.Councillors())-len(reasons) >= c.Quorum() {
		return nil
	}
	return reasons
}
