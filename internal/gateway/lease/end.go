package lease

import (
	"context"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/client"
)

// errFrozen is of a lease that has ended but for its frozen keys.
var errFrozen = fmt.Errorf("%w: the access rules keep its last keys", ErrNotFound)

// Revoke ends a lease and deletes its keys, all at the revision that it returns. It asks permit first, with those keys.
func (b *Book) Revoke(ctx context.Context, w Committer, id ID, permit func(keys [][]byte) error) (revision uint64, err error) {
	term, err := b.get(ctx, keyOf(b.terms, id))
	if err != nil {
		return 0, err
	}
	if !term.Found {
		return 0, ErrNotFound
	}
	return b.end(ctx, w, id, client.Compare{Key: keyOf(b.terms, id), Target: client.CreateRevision, Number: int64(term.Created)}, permit)
}

// end ends a lease on a condition about its term, and returns ErrNotFound if that fails.
//
// A program that puts with the lease again and again could undo every attempt. So after the first, the lease is closed:
// it can then be neither renewed nor put with, and any gateway finishes the job.
// A lease with frozen keys is only closed too, and its roll keeps those until they can be deleted.
func (b *Book) end(ctx context.Context, w Committer, id ID, condition client.Compare, permit func([][]byte) error) (revision uint64, err error) {
	isClosed := false
	err = Retry(ctx, func() (bool, error) {
		txn, err := b.ending(ctx, id, condition, permit)
		if isClosed && errors.Is(err, errFrozen) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		ended, err := w.Commit(txn)
		if err != nil {
			return false, err
		}
		if revision = ended.Revision; ended.Branch == client.Then {
			return true, nil
		}
		switch term := &ended.Effects[0]; {
		case isClosed:
			return !condition.Holds(term), nil // if so, another gateway has finished it
		case !condition.Holds(term):
			return false, ErrNotFound
		case termIn(term.Value) == 0:
			isClosed = true
			return false, nil
		}
		closed, err := w.Commit(client.Txn{If: []client.Compare{condition}, Then: []client.Action{closing(condition.Key)}})
		if isClosed = err == nil && closed.Branch == client.Then; isClosed {
			revision = closed.Revision
			condition.Target, condition.Number = client.CreateRevision, int64(ended.Effects[0].Created)
		}
		return false, err
	})
	if err != nil && isClosed && !errors.Is(err, client.ErrUnknown) {
		err = fmt.Errorf("%w (the lease is closed, and its keys are yet to be deleted: %s)", client.ErrUnknown, err.Error())
	}
	return revision, err
}

func closing(termKey []byte) client.Action {
	return client.Action{Kind: client.Put, Key: termKey, Value: []byte("0")}
}

// ending returns the transaction that ends a lease with the keys that it has now.
func (b *Book) ending(ctx context.Context, id ID, condition client.Compare, permit func([][]byte) error) (txn client.Txn, err error) {
	r, err := b.readRoll(ctx, id)
	if err != nil {
		return txn, err
	}
	revisions, err := b.prune(ctx, id, r)
	if err != nil {
		return txn, err
	}
	if len(r.frozen) > 0 && len(r.keys) == 0 {
		if _, err := b.readTerm(ctx, id); errors.Is(err, ErrNotFound) {
			return txn, errFrozen
		}
	}
	txn = client.Txn{
		If:   []client.Compare{condition, Unchanged(r.key, r.revision)},
		Then: []client.Action{{Kind: client.Delete, Key: condition.Key}, {Kind: client.Delete, Key: r.key}},
		Else: []client.Action{{Kind: client.Get, Key: condition.Key}},
	}
	if len(r.frozen) > 0 {
		txn.Then = []client.Action{closing(condition.Key), (&roll{key: r.key, frozen: r.frozen}).put()}
	}
	for i, key := range r.keys {
		txn.If, txn.Then = append(txn.If, Unchanged(key, revisions[i])), append(txn.Then, client.Action{Kind: client.Delete, Key: key})
	}
	return txn, permit(r.keys)
}
