package trace

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// A Place says where in a deviation a request appears.
type Place string

// The places, nearest to the deviation first.
const (
	Signed   Place = "signed"   // in the entry that breaks the rules
	Required Place = "required" // in the outputs that were due instead
	Cause    Place = "cause"    // in the last input before it
	Later    Place = "later"    // in an entry that the proof holds after it
)

// A Touch is one client's operation on one key, at the nearest place where it appears.
type Touch struct {
	Key    []byte `json:"key_base64"`
	Client string `json:"client"`
	Firm   string `json:"firm"`
	Op     string `json:"op"` // get, put or delete
	Place  Place  `json:"place"`
}

// Damage is what a proof shows to have been touched. It is a lower bound: a proof
// holds a server's first deviation in one segment, and not all that it ever did.
type Damage struct {
	Touches []Touch  `json:"touches"`
	Clients []string `json:"clients"` // those of the touches, sorted
	// WholeShard is set if any key of the shard may be affected: by a false checkpoint
	// or snapshot, or by a fork, which shows hashes and not what they stand for.
	WholeShard bool `json:"whole_shard"`
}

// Touched returns the keys and clients that the proof in a file concerns.
func Touched(c *charter.Charter, file []byte) (*Damage, error) {
	item, c, err := evidence.Open(c, file)
	if err != nil {
		return nil, err
	}
	d := &Damage{Touches: []Touch{}, Clients: []string{}}
	if fork, ok := item.(*evidence.Fork); ok {
		d.WholeShard = true
		_, err = fork.Convict(chain.NewChecker(c))
		return d, err
	}
	if regression, ok := item.(*evidence.Regression); ok {
		d.WholeShard = true
		_, err = regression.Convict(chain.NewChecker(c))
		return d, err
	}
	s, ok := item.(*evidence.Segment)
	if !ok {
		return nil, errors.New("the file is no proof")
	}
	replay, err := s.Replay(chain.NewChecker(c))
	if err != nil {
		return nil, err
	} else if replay.Guilt == nil {
		return nil, errors.New("the segment does not deviate")
	}

	type identity struct {
		key    string
		client charter.ID
		op     replica.Op
	}
	listed := map[identity]bool{}
	add := func(place Place, entry []byte) {
		requests, state := contents(entry)
		d.WholeShard = d.WholeShard || state && place == Signed
		for _, q := range requests {
			if id := (identity{string(q.Key), q.Client, q.Op}); !listed[id] {
				t := Touch{Key: q.Key, Op: q.Op.String(), Place: place}
				t.Client, t.Firm = names(c, q.Client)
				listed[id], d.Touches, d.Clients = true, append(d.Touches, t), append(d.Clients, t.Client)
			}
		}
	}
	at := replay.Guilt.Position - s.First()
	add(Signed, s.Entries[at])
	for _, out := range replay.Due {
		add(Required, out.Entry)
	}
	for _, entry := range slices.Backward(s.Entries[:at]) {
		if replica.KindOf(entry).IsInput() {
			add(Cause, entry)
			break
		}
	}
	for _, entry := range s.Entries[at+1:] {
		add(Later, entry)
	}
	slices.Sort(d.Clients)
	d.Clients = slices.Compact(d.Clients)
	return d, nil
}

// contents returns the requests in an entry, and whether it speaks for the shard's
// whole state. A rogue's entry need not parse.
func contents(entry []byte) (requests []replica.Request, state bool) {
	switch replica.KindOf(entry) {
	case replica.KindCheckpoint:
		return nil, true
	case replica.KindReply:
		if p, err := replica.ParseReply(entry); err == nil {
			return []replica.Request{p.Request}, false
		}
	case replica.KindMessage:
		if m, err := replica.ParseMessage(entry); err == nil {
			return m.Writes(), m.Type == replica.Offer
		}
	default:
		if in, err := replica.ParseInput(entry); err == nil && in.Message != nil {
			return in.Message.Writes(), false
		} else if err == nil {
			return in.Requests, false
		}
	}
	return nil, false
}
