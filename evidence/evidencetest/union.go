package evidencetest

import (
	"encoding/binary"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// A Union is all the shards of a charter, each with one ledger, for tests of transactions.
type Union struct {
	Charter *charter.Charter
	Shards  []*Participant
	// Now is the time of the next entry.
	Now reference.Time
	// Values are all that were put or summed, by digest.
	Values map[wire.Hash]reference.Value

	drawn uint64
}

// A Participant is a shard whose ledger does not fork.
type Participant struct {
	*Shard
	Machine  *reference.Machine
	Outcomes []*reference.Outcome
	Era      int // that its entries name
}

// NewUnion returns one whose ledgers are empty.
func NewUnion(c *charter.Charter) *Union {
	u := &Union{Charter: c, Now: reference.Time(1000 * time.Hour), Values: map[wire.Hash]reference.Value{}}
	for id := range charter.Shard(c.Shards()) {
		s := NewShard(c, id)
		u.Shards = append(u.Shards, &Participant{Shard: s, Machine: must(reference.Open(s.Checker, id, s.State, reference.Checkpoint{}, epoch.Notarize))})
	}
	return u
}

// Amend has every shard go by a later charter.
func (u *Union) Amend(c *charter.Charter) {
	u.Charter = c
	for _, s := range u.Shards {
		s.Checker.Learn(c)
	}
}

// Wait lets time pass, by which each shard ages in one step, and gives each an entry.
func (u *Union) Wait(d time.Duration) {
	began := map[charter.Shard]reference.Receipt{}
	for s := range charter.Shard(len(u.Shards)) {
		if u.Shards[s].Machine.Pace() != 0 {
			began[s] = u.Ask(nil, s).Receipt()
		}
	}
	u.Pass(d)
	for s := range charter.Shard(len(u.Shards)) {
		if first, ages := began[s]; ages {
			u.Ask(nil, s, first, u.Ask(nil, s).Receipt())
		}
		u.Run(s)
	}
}

// Pass moves the time and all timers on. To move only Now is a leap.
func (u *Union) Pass(d time.Duration) {
	u.Now += reference.Time(d)
	for _, s := range u.Shards {
		for _, p := range s.Members {
			p.Timer += d
		}
	}
}

// Run adds an entry to a shard's ledger. It gives each step its amounts, as a leader does, unless it has some.
func (u *Union) Run(shard charter.Shard, calls ...referencetest.Call) *reference.Outcome {
	s := u.Shards[shard]
	for i := range calls {
		u.Values[calls[i].Value] = calls[i].Beside
		if step := calls[i].Step; step != nil && step.Prepare && step.Amounts == nil {
			for _, record := range s.Machine.Unopened(step.Txn) {
				step.Amounts = append(step.Amounts, u.Values[record.Value])
			}
		}
	}
	ledger := referencetest.Ledger{Charter: u.Charter, Shard: shard, Era: s.Era, Head: s.Machine.Point()}
	e := ledger.Append(u.Now, calls...)
	o := must(s.Machine.Run(e))
	if u.Charter.Rules() >= charter.FifthRules {
		for _, p := range s.Members {
			p.Stamp = max(p.Stamp, u.Now)
		}
	}
	for _, c := range o.Changes {
		if c.Sum != nil {
			u.Values[c.Record.Value] = c.Sum
		}
	}
	s.entries[o.Point], s.outcomes[o.Point], s.Outcomes = e, o, append(s.Outcomes, o)
	return o
}

// Truncate has a shard lose all but so many of its first entries.
func (u *Union) Truncate(shard charter.Shard, entries int) {
	s := u.Shards[shard]
	s.Machine, s.Outcomes = must(reference.Open(s.Checker, shard, s.State, reference.Checkpoint{}, epoch.Notarize)), s.Outcomes[:entries]
	for _, o := range s.Outcomes {
		must(s.Machine.Run(s.entries[o.Point]))
	}
}

// Data returns a key's, or "absent".
func (u *Union) Data(key string) string {
	record := must(u.Shards[u.Charter.ShardOf([]byte(key))].Machine.Lookup([]byte(key)))
	if !record.Exists() {
		return "absent"
	}
	return string(u.Values[record.Value].Data())
}

func (u *Union) draw() (nonce [16]byte) {
	u.drawn++
	binary.BigEndian.PutUint64(nonce[:], u.drawn)
	return nonce
}

// Put returns an action that stores data.
func (u *Union) Put(key, data string) reference.Action {
	a, value := reference.Action{Op: reference.Put, Key: []byte(key)}, reference.NewValue(u.draw(), []byte(data))
	a.SetValue(value)
	u.Values[a.Value] = value
	return a
}

// Add returns an action that adds to a key.
func Add(key string, by, floor int64) reference.Action {
	return reference.Action{Op: reference.Add, Key: []byte(key), By: by, Floor: floor}
}

// Sign completes a transaction of the client with that name. Unless it has a deadline, it gets a second.
func (u *Union) Sign(client string, t reference.Txn) *reference.Txn {
	signer := referencetest.NewClient(u.Charter, client, 0).Signer
	if t.Client, t.Nonce, t.Time = signer.Member, u.draw(), u.Now; t.Deadline == 0 {
		t.Deadline = u.Now + reference.Time(time.Second)
	}
	if t.Birth == 0 && u.Charter.Rules() >= charter.FifthRules {
		t.Birth = u.Now
	}
	reference.SignTxns(signer, []*reference.Txn{must(&t, t.Close())})
	return &t
}

// A Voted is the result of a step.
type Voted struct {
	*reference.Result
	shard   *Participant
	outcome *reference.Outcome
}

// Receipt has the shard's members vouch for the result.
func (v Voted) Receipt() reference.Receipt {
	return epoch.Carry(v.shard.Epoch, &v.shard.Final(v.outcome).Vouches, v.outcome.Encoded(0), v.outcome.Path(0))
}

// Step runs a call in an entry of its own.
func (u *Union) Step(c referencetest.Call) Voted {
	s := c.Shard(u.Charter)
	o := u.Run(s, c)
	return Voted{&o.Results[0], u.Shards[s], o}
}

// Preparation returns the call that asks a shard to vote.
func (u *Union) Preparation(t *reference.Txn, s charter.Shard, receipts ...reference.Receipt) (c referencetest.Call) {
	var values []reference.Value
	for _, a := range t.Actions {
		values = append(values, u.Values[a.Value])
	}
	c.Request, c.Beside = t.Prepare(u.Charter, s, values, receipts...)
	return c
}

// Prepare has a shard vote.
func (u *Union) Prepare(t *reference.Txn, s charter.Shard, receipts ...reference.Receipt) Voted {
	return u.Step(u.Preparation(t, s, receipts...))
}

// Ask brings a shard some receipts, in the name of its leader. The transaction may be nil.
func (u *Union) Ask(t *reference.Txn, s charter.Shard, receipts ...reference.Receipt) Voted {
	return u.Step(referencetest.Call{Request: t.Ask(u.Charter.Home(s)[0], s, receipts...)})
}

// Commit prepares a transaction on all its shards, brings each all the votes or the decider's word, and returns what the last then says.
func (u *Union) Commit(t *reference.Txn) (last Voted) {
	var receipts []reference.Receipt
	for _, s := range t.Shards(u.Charter) {
		receipts = append(receipts, u.Prepare(t, s).Receipt())
	}
	if t.HasDecider() {
		receipts = []reference.Receipt{u.Ask(t, t.Decider(u.Charter), receipts...).Receipt()}
	}
	for _, s := range t.Shards(u.Charter) {
		last = u.Ask(t, s, receipts...)
	}
	return last
}
