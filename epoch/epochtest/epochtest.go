// Package epochtest makes epochs and signed statements for tests, under a charter of package chartertest.
package epochtest

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/sealing"
)

// Process returns a server in the incarnation that it has after so many restarts.
func Process(server charter.ID, restarts byte) chain.Process {
	return chain.Process{Server: server, Incarnation: chain.Incarnation{1, restarts, byte(server)}}
}

// AtHome returns an epoch with an empty base, whose members are the shard's home servers in their first incarnations.
func AtHome(c *charter.Charter, s charter.Shard, number uint64) epoch.Epoch {
	e := epoch.Epoch{Shard: s, Number: number}
	for i, id := range c.Home(s) {
		e.Seats[i] = Process(id, 0)
	}
	return e
}

// Certify returns an epoch with the council's decision.
func Certify(c *charter.Charter, e epoch.Epoch) *epoch.Certified {
	return &epoch.Certified{Epoch: e, Decision: chartertest.Decide(c, e.Number, e.Leaf())[0]}
}

// Sign returns a process's authenticator for a statement, with or without its nonce. Each has a seal of its own, and all have the same number.
func Sign(c *charter.Charter, p chain.Process, s epoch.Statement, synced bool) chain.Authenticator {
	signer := charter.Signer{Member: p.Server, Key: chartertest.KeyOf(c, p.Server), Union: c.Union()}
	batch := sealing.NewSealer(signer, p.Incarnation, 1).Seal(chain.Nonce{1}, [][]byte{s.Append(nil), []byte("another statement")})
	if synced {
		return batch.Revealed()[0].Authenticator(0)
	}
	return batch.Parcels[0].Authenticator(0)
}

// Vouches returns the same vouch as made by each member of an epoch, each with its nonce if it needs one.
func Vouches(c *charter.Charter, e *epoch.Epoch, v epoch.Vouch) *epoch.Vouches {
	v.Shard, v.Epoch = e.Shard, e.Number
	all := new(epoch.Vouches)
	for i, p := range e.Seats {
		all[i] = epoch.SignedVouch{Vouch: v, By: Sign(c, p, &v, v.NeedsNonce)}
	}
	return all
}
