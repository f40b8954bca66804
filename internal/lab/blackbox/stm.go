package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
)

// viaSTM is in the record's key of each payment that etcd's STM makes, and in the name of each of its readings.
const viaSTM = "stm-"

func (a *Attempt) isOfSTM() bool { return strings.Contains(a.Record, viaSTM) }

var isolations = []concurrency.Isolation{concurrency.SerializableSnapshot, concurrency.Serializable, concurrency.RepeatableReads}

// An stmTap lies between etcd's own STM and a gateway. It changes nothing, and keeps each read and each commit among the bank's dealings.
type stmTap struct {
	pb.KVClient
	bank    *bank
	gateway *gateway
	began   time.Duration
	attempt Attempt // of the function's latest run
}

// payBySTM pays between two cold accounts, as the documents advise against STM on busy ones.
func (b *bank) payBySTM(name string, isolation concurrency.Isolation, rng *rand.Rand) error {
	ctx, cancel := context.WithTimeout(b.t.ctx, callTimeout)
	defer cancel()
	g, two := pick(rng, b.t.gateways), rng.Perm(len(coldAccounts))
	tap := &stmTap{KVClient: g.kv, bank: b, gateway: g, began: b.t.now()}
	client := etcd.NewCtxClient(ctx)
	client.KV = etcd.NewKVFromKVClient(tap, client)
	_, err := concurrency.NewSTM(client, func(s concurrency.STM) error {
		a := Attempt{Record: recordPrefix + viaSTM + name, From: coldAccounts[two[0]], To: coldAccounts[two[1]], Amount: 1}
		from, to := Change{Value: s.Get(a.From)}, Change{Value: s.Get(a.To)}
		if s.Get(a.Record) != "" {
			return errors.New("it has been paid")
		}
		a.Mark, a.Floor = b.newMark(g, a.Record), from.balance()-a.Amount
		s.Put(a.From, fmt.Sprint(from.balance()-a.Amount))
		s.Put(a.To, fmt.Sprint(to.balance()+a.Amount))
		s.Put(a.Record, a.Mark)
		tap.attempt = a
		return nil
	}, concurrency.WithIsolation(isolation))
	return err
}

func (s *stmTap) Txn(ctx context.Context, q *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	if len(q.Compare) == 0 {
		return s.read(ctx, q)
	}
	a := s.attempt
	a.IsBlind = len(q.Failure) == 0
	for _, c := range q.Compare {
		if c.Result == pb.Compare_EQUAL { // on etcd these imply the others
			a.If = append(a.If, Change{Key: string(c.Key), Rev: c.GetModRevision()})
		}
	}
	a.Span = Span{Firm: s.gateway.Firm, Start: s.bank.t.now()}
	resp, answer, err := s.gateway.etcdTxn(ctx, q)
	s.bank.keepAttempt(a, answer)
	return resp, err
}

func (s *stmTap) read(ctx context.Context, q *pb.TxnRequest) (resp *pb.TxnResponse, err error) {
	get := q.Success[0].GetRequestRange()
	r := &Reading{What: viaSTM + "read", Keys: []string{string(get.Key)}, Rev: get.Revision, Fresh: get.Revision == 0}
	if !r.Fresh && s.bank.t.hasTrueClocks() {
		r.Since = s.began
	}
	_ = s.bank.look(s.gateway, r, func() error { // STM gets the error as it came
		var answer txnAnswer
		if resp, answer, err = s.gateway.etcdTxn(ctx, q); err != nil {
			return etcdReadError(err)
		}
		if r.Records = answer.found; r.Fresh {
			r.Rev = answer.Rev
		}
		return nil
	})
	return resp, err
}

// hasTrueClocks reports whether all members go by this machine's clock.
func (t *trial) hasTrueClocks() bool {
	return t.rogue == "" && !strings.Contains(t.flags, "--rogues") && t.elsewhere == ""
}

// checkSince wants a reading to have each payment on its keys that was acknowledged before its STM began.
func (b *books) checkSince(r *Reading) {
	for _, a := range b.Attempts {
		if a.Outcome == wrote && a.End < r.Since && a.Rev > r.Rev && slices.Contains(a.keys(), r.Keys[0]) {
			b.breach(stmWorks, "%v misses %v, though the clocks agree", r, a)
		}
	}
}

// blameSTM counts each breach that names a call of STM against that promise too.
func (b *books) blameSTM() {
	for _, f := range b.found {
		if f.promise != stmWorks && strings.Contains(f.text, viaSTM) {
			b.breach(stmWorks, "%s", f.text)
		}
	}
}

// expectSTM rules on whether STM commits at each level of isolation, once the faults have ended.
func (b *bank) expectSTM() {
	rng := rand.New(rand.NewPCG(*seed, 0))
	for _, isolation := range isolations {
		var err error
		b.t.within(minute, func() bool {
			err = b.payBySTM(fmt.Sprint("last-", b.t.now().Nanoseconds()), isolation, rng)
			return err == nil
		})
		outcomes := map[string]int{}
		for _, a := range b.Attempts {
			if a.isOfSTM() {
				outcomes[a.Outcome]++
			}
		}
		b.t.rule(stmWorks, err == nil, "its commits: %v; its last error: %v", outcomes, err)
	}
}
