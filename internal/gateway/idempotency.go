package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

var errIdempotencyKey = Invalid.Because("the idempotency key is empty or not understood: give one, of 1 to %d printable ASCII characters, such as a random UUID", client.MaxIdempotencyKey)

// parseIdempotencyKey reads the values of the header or the metadata. Quotes round a key, as the IETF's draft writes it, are no part of it.
func parseIdempotencyKey(values []string) (string, *Problem) {
	if len(values) == 0 {
		return "", nil
	}
	key := values[0]
	if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
		key = key[1 : len(key)-1]
	}
	differ := slices.ContainsFunc(values, func(other string) bool { return other != values[0] })
	unprintable := strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' })
	if differ || unprintable || strings.TrimSpace(key) == "" || len(key) > client.MaxIdempotencyKey {
		return "", errIdempotencyKey
	}
	return key, nil
}

// A namedTxn is a Txn that reads before it writes, and has an idempotency key.
//
// A shard remembers one write for each idempotency key. But such a Txn may take several, and a copy of it that comes
// later reads another record, and may choose the other branch. So all copies go through the same numbered tries. Each try
// has an idempotency key of its own, and the first copy to reach the shard with it fixes its branch and its outcome for all:
//
//   - A try whose write conflicts decides nothing, and everyone goes on to the next.
//   - A try whose write applies is the last.
//   - So is a try whose branch has no write. It is recorded by a mark: a write whose condition never holds.
//
// Nobody begins a try without having seen the one before conflict, so at most one write applies.
type namedTxn struct {
	*txn
	digest wire.Hash // of the request
	tries  int       // that have conflicted
}

func newNamedTxn(t *txn, q *pb.TxnRequest) *namedTxn {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(q) // it has just been decoded
	return &namedTxn{txn: t, digest: wire.Sum(encoded)}
}

func (t *namedTxn) read() {
	t.perform(t.get(), func(got *client.Result) {
		if t.keep(got) {
			t.try(got)
		} else {
			t.fail(front.ErrCrowded)
		}
	})
}

// try offers the branch that a read calls for. If the shard has something else for this try, that is
// either the other branch, whose outcome a mark will fetch, or another request altogether.
func (t *namedTxn) try(got *client.Result) {
	succeeded, began := t.holds(recordOf(t.key, got)), time.Now()
	write := t.mark()
	if b := t.branch(succeeded); b.writes() {
		write = conditional(b.write, got.Revision)
	}
	t.start(t.asTry(write, succeeded), func(outcome *client.Result, problem *Problem) {
		switch {
		case problem == nil:
			t.follow(succeeded, got, outcome, began)
		case errors.Is(problem, errReused):
			t.perform(t.asTry(t.mark(), !succeeded), func(outcome *client.Result) { t.follow(!succeeded, got, outcome, began) })
		default:
			t.fail(problem)
		}
	})
}

// mark returns a write that changes nothing. It is a put, as the least right to write allows that.
func (t *namedTxn) mark() client.Op {
	return conditional(client.Op{Kind: client.Put, Key: t.key}, reference.EndOfTime-1)
}

// asTry names a write as the present try's. The first has the caller's own idempotency key, so that its use
// for a plain write is noticed. The others have ones that no caller can give.
func (t *namedTxn) asTry(write client.Op, succeeded bool) client.Op {
	write.IdempotencyKey, write.IdempotencyBody = t.idempotencyKey, wire.AppendBool(t.digest[:], succeeded)
	if t.tries > 0 {
		write.IdempotencyKey = fmt.Sprint(wire.Sum([]byte(t.idempotencyKey)), "\n", t.tries)
	}
	return write
}

// follow acts on the outcome of a try, which may be another copy's.
func (t *namedTxn) follow(succeeded bool, got, outcome *client.Result, began time.Time) {
	writes := t.branch(succeeded).writes()
	switch {
	case writes && outcome.Conflict && outcome.Repeated:
		t.tries++
		t.retry(began, func() { t.try(got) })
	case writes && outcome.Conflict:
		t.tries++
		t.retry(began, t.read)
	default:
		t.conclude(succeeded, got, outcome)
	}
}

// conclude answers with the last try's outcome, and with the record that the try found. That may since have been replaced.
func (t *namedTxn) conclude(succeeded bool, got, outcome *client.Result) {
	b, record := t.branch(succeeded), recordOf(t.key, got)
	switch {
	case !b.writes() && !outcome.Repeated:
		t.respond(succeeded, record, got)
	case !b.showsBefore && !b.showsAfter:
		t.respond(succeeded, nil, outcome)
	case outcome.Revision == got.Revision:
		t.show(succeeded, record, outcome)
	case !outcome.Found:
		t.show(succeeded, nil, outcome)
	default:
		t.passTurn()
		go t.recall(succeeded, outcome)
	}
}

func (t *namedTxn) recall(succeeded bool, outcome *client.Result) {
	ctx, cancel := context.WithDeadline(context.Background(), t.deadline)
	defer cancel()
	v, value, err := t.client.Recall(ctx, t.key, outcome.Revision)
	if err != nil || !t.Reserve(len(value)) {
		t.tellOutcome(succeeded, outcome)
		return
	}
	t.show(succeeded, &mvccpb.KeyValue{Key: t.key, Value: value, CreateRevision: int64(v.Created), ModRevision: int64(v.Revision), Version: int64(v.Count)}, outcome)
}

// show never shows a record that contradicts the branch. A mark may have found one, if the key was written just after the first copy's read.
func (t *namedTxn) show(succeeded bool, record *mvccpb.KeyValue, outcome *client.Result) {
	if t.holds(record) == succeeded {
		t.respond(succeeded, record, outcome)
	} else {
		t.tellOutcome(succeeded, outcome)
	}
}

// tellOutcome ends a repeat whose record cannot be had. That is no refusal, since the first copy may have written.
func (t *namedTxn) tellOutcome(succeeded bool, outcome *client.Result) {
	effect := "changed nothing"
	if outcome.Changed {
		effect = fmt.Sprint("wrote revision ", outcome.Index)
	}
	t.passTurn()
	t.describe(outcome)
	t.End(nil, status.Errorf(codes.AlreadyExists, "this is a repeat: the first call with its idempotency key %s (succeeded: %t), "+
		"but the record that it showed cannot be fetched; do not send it under another idempotency key", effect, succeeded))
}
