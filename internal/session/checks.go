package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
)

// A checksClient is a session as package checking sees it.
type checksClient struct{ s *Session }

func (c checksClient) Now() time.Duration                  { return c.s.host.Now() }
func (c checksClient) Wall() time.Time                     { return c.s.host.Wall() }
func (c checksClient) Random() uint64                      { return c.s.random() }
func (c checksClient) Send(to charter.ID, f frame.Frame)   { c.s.send(to, f) }
func (c checksClient) HeardAt(id charter.ID) time.Duration { return c.s.peer(id).heardAt }
func (c checksClient) IsExposed(id charter.ID) bool        { return c.s.docket.IsExposed(id) }

func (c checksClient) Witnesses(id charter.Shard) []charter.ID {
	members, home := c.s.membersOf(&c.s.shards[id]), c.s.charter().Home(id)
	all := slices.Concat(members[:], home[:])
	slices.Sort(all)
	return slices.Compact(all)
}

func (c checksClient) Epoch(id charter.Shard) *epoch.Certified { return c.s.shards[id].epoch() }
