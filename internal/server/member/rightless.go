package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A call is denied by the ledger, which keeps it for `retention`. A client that may write can fill a disk in any case, unless there is a quota.
//
// Attack: a client that may write no key sends large puts, or one that may not even read sends a flood of calls.
// Defence: a member takes only intakeSlack bytes of such calls from each client in that time, quota or not.

// callBytes is about what a ledger keeps of a call beside its key and value.
const callBytes = 256

// knownRights are what a server knows of its callers' rights, under one version of the charter.
type knownRights struct {
	version int
	clients map[charter.ID]rights
}

type rights struct{ readsSome, writesSome bool }

// A rightless says by when a member's ledger will have dropped as many bytes as each client's futile calls had, under one version of the charter.
type rightless struct {
	version int
	paidAt  map[charter.ID]time.Duration
}

func rightsOf(union *charter.Charter, client charter.ID) rights {
	rules := append(union.Access(), charter.Rule{}) // the keys under no rule
	hasSome := func(right charter.Right) bool {
		return slices.ContainsFunc(rules, func(r charter.Rule) bool { return union.RulesGrant(client, right, []byte(r.Prefix)) })
	}
	return rights{readsSome: hasSome(charter.Read), writesSome: hasSome(charter.Write) || hasSome(charter.Create) || hasSome(charter.Credit)}
}

func (k *knownRights) of(union *charter.Charter, client charter.ID) rights {
	if k.clients == nil || k.version != union.Version() {
		*k = knownRights{union.Version(), map[charter.ID]rights{}}
	}
	r, isKnown := k.clients[client]
	if !isKnown {
		r = rightsOf(union, client)
		k.clients[client] = r
	}
	return r
}

// borrowsRights reports whether a request is a step of its client's own transaction, with a genuine and unexpired consent of a client that may write.
func (m *Member) borrowsRights(q *reference.Request) bool {
	if q.Step == nil || q.Step.Txn == nil || q.Step.Txn.Client != q.Client {
		return false
	}
	union := m.srv.Checker.Charter()
	lends := func(c reference.Consent) bool {
		return union.IsActiveClient(c.Client) && m.srv.rights.of(union, c.Client).writesSome && c.Expires >= m.srv.Latest()
	}
	return slices.ContainsFunc(q.Step.Txn.Consents, lends) && q.Step.Txn.CheckConsents(m.srv.Checker) == nil
}

// chargeFutile counts a call that neither its client's rights nor a consent allow on any key, unless that client's share is used up.
func (m *Member) chargeFutile(q *frame.Call) (ok bool) {
	union := m.srv.Checker.Charter()
	r := m.srv.rights.of(union, q.Request.Client)
	if writes := len(q.Value) > 0 || q.Request.Op == reference.Delete; r.writesSome || r.readsSome && !writes || m.borrowsRights(&q.Request) {
		return true
	}
	if m.rightless.paidAt == nil || m.rightless.version != union.Version() {
		m.rightless = rightless{union.Version(), map[charter.ID]time.Duration{}}
	}
	paidAt := m.rightless.paidAt[q.Request.Client]
	now, kept, bytes := m.srv.Now(), union.Limits().Retention, callBytes+len(q.Request.Key)+len(q.Value)
	if paidAt > now+kept {
		return false
	}
	if step := q.Request.Step; step != nil {
		bytes += step.Size()
	}
	m.rightless.paidAt[q.Request.Client] = max(paidAt, now) + time.Duration(float64(bytes)/intakeSlack*float64(kept))
	return true
}
