package witness

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
)

func claimAt(position uint64, at time.Duration, message bool) pendingAuth {
	c := pendingAuth{signature: signature{Head: chain.Head{Position: position}}, at: at}
	if message {
		c.entry, c.message = []byte("entry"), &Message{Values: [][]byte{make([]byte, position)}}
	}
	return c
}

func TestInboxKeepsItsOrderAndItsAccounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, now := inbox{quota: newQuota()}, time.Duration(0)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				now++
				c := claimAt(rapid.Uint64Range(1, 20).Draw(t, "position"), now, rapid.Bool().Draw(t, "message"))
				before, known := b.search(c.Position)
				hadMessage := known && b.pending[before].message != nil
				conflict := b.add(c)
				if i, found := b.search(c.Position); conflict != nil || !found || (b.pending[i].message != nil) != (hadMessage || c.message != nil) {
					t.Fatal("the claim, or a message, is lost")
				}
				if c.Hash[0]++; b.add(c) == nil {
					t.Fatal("another hash at that position is no conflict")
				}
			},
			"pop": func(*rapid.T) {
				if b.first() != nil {
					b.pop()
				}
			},
			"expire": func(t *rapid.T) {
				if b.first() == nil {
					return
				}
				first, last := b.first().Position, b.last().Position
				before := now - time.Duration(rapid.IntRange(0, 5).Draw(t, "life"))
				if b.expire(before, before); b.first().Position != first || b.last().Position != last {
					t.Fatal("the server need no longer show its log that far")
				}
			},
			"": func(t *rapid.T) {
				bytes, messages := 0, 0
				for i, c := range b.pending {
					if bytes += c.size(); c.message != nil {
						messages++
					}
					if i > 0 && c.Position <= b.pending[i-1].Position {
						t.Fatal("positions do not ascend")
					}
				}
				if bytes != b.quota.bytes || messages != b.messages {
					t.Fatalf("it counts %d bytes and %d messages, and has %d and %d", b.quota.bytes, b.messages, bytes, messages)
				}
			},
		})
	})
}

func TestInboxIsBoundedButAlwaysTakesOneClaim(t *testing.T) {
	b := inbox{quota: newQuota()}
	for i := range uint64(maxPending + 10) {
		b.add(claimAt(1+i, 0, false))
	}
	if len(b.pending) != maxPending {
		t.Errorf("it holds %d claims", len(b.pending))
	}
	b.clear()
	b.quota.bytes += maxQuotaBytes
	b.add(claimAt(1, 0, true))
	if b.add(claimAt(2, 0, true)); len(b.pending) != 1 {
		t.Errorf("with the firm's quota used up, it holds %d claims", len(b.pending))
	}
}

func TestCatchingUpAimsAtTheFirstMessage(t *testing.T) {
	b := inbox{quota: newQuota()}
	for i, step := range []struct {
		pendingAuth pendingAuth
		want        uint64
	}{{claimAt(5, 0, false), 5}, {claimAt(90, 0, false), 90}, {claimAt(70, 1, true), 70}, {claimAt(80, 1, true), 70}} {
		if b.add(step.pendingAuth); b.needed() != step.want {
			t.Errorf("after claim %d it aims at %d, not %d", i, b.needed(), step.want)
		}
	}
	if b.expire(2, 2); b.messages != 0 || b.needed() != 90 {
		t.Errorf("once its messages have expired it aims at %d", b.needed())
	}
}

func newQuota() *quota { return &quota{maxBytes: maxQuotaBytes} }

func TestCatchingUpGivesUpOldMessagesButThoseOfJoining(t *testing.T) {
	for kind, want := range map[replica.Type]uint64{replica.Append: 10 + maxChase, replica.JoinGrant: 10} {
		b := inbox{quota: newQuota()}
		for _, position := range []uint64{10, 10 + maxChase, 20 + maxChase} {
			c := claimAt(position, 0, true)
			c.message.Input = &replica.Input{Message: &replica.Message{Type: kind}}
			b.add(c)
		}
		if b.needed() != want {
			t.Errorf("with messages of type %d it aims at %d, not %d", kind, b.needed(), want)
		}
	}
}
