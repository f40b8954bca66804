package lease

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// One transaction must have room to compare and delete all of a lease's keys.
const (
	MaxKeys     = 120
	MaxKeyBytes = 24 << 10
)

var errFull = fmt.Errorf("%w: a lease has at most %d keys, of %d KiB in all: grant another", client.ErrInvalid, MaxKeys, MaxKeyBytes>>10)

// A roll is the record of the keys that may have a lease.
type roll struct {
	key      []byte
	revision uint64
	keys     [][]byte
	frozen   [][]byte // those that prune has set apart
}

func (b *Book) readRoll(ctx context.Context, id ID) (*roll, error) {
	key := keyOf(b.keys, id)
	got, err := b.get(ctx, key)
	if err != nil {
		return nil, err
	}
	keys := wire.ReadList(wire.NewReader(got.Value), MaxKeys, func(key *[]byte, r *wire.Reader) { *key = r.Bytes(reference.MaxKey) })
	return &roll{key: key, revision: got.Revision, keys: slices.DeleteFunc(keys, func(key []byte) bool { return len(key) == 0 })}, nil
}

func (r *roll) put() client.Action {
	value := wire.AppendList(nil, slices.Concat(r.keys, r.frozen), func(key *[]byte, b []byte) []byte { return wire.AppendBytes(b, *key) })
	return client.Action{Kind: client.Put, Key: r.key, Value: value}
}

// add reports whether the roll has had room for some keys. If not, it is unchanged.
func (r *roll) add(keys [][]byte) bool {
	all := slices.Concat(r.keys, r.frozen, keys)
	slices.SortFunc(all, bytes.Compare)
	all = slices.CompactFunc(all, bytes.Equal)
	if len(all) > MaxKeys || len(slices.Concat(all...)) > MaxKeyBytes {
		return false
	}
	r.keys, r.frozen = all, nil
	return true
}

// prune leaves in a roll the keys that still have the lease, and returns their revisions.
// It sets apart any that are frozen, and drops any that have become accounts of balanced books. Those stay for good.
func (b *Book) prune(ctx context.Context, id ID, r *roll) (revisions []uint64, err error) {
	c := b.client.Charter()
	var candidates [][]byte
	for _, key := range r.keys {
		switch {
		case !takesLeases(c, key):
		case b.isFrozen(c, key):
			r.frozen = append(r.frozen, key)
		default:
			candidates = append(candidates, key)
		}
	}
	found, err := b.GetAll(ctx, candidates)
	if err != nil {
		return nil, err
	}
	r.keys = nil
	for i, got := range found {
		if b.HasOwn(got) && session.LeaseIn(got.Salt) == id {
			r.keys, revisions = append(r.keys, candidates[i]), append(revisions, got.Revision)
		}
	}
	return revisions, nil
}

// HasOwn reports whether a get has found a key with a lease of this firm. Another firm's may have the same ID.
func (b *Book) HasOwn(got *client.Result) bool {
	return got.Found && session.LeaseIn(got.Salt) != 0 && b.isOwn(got.Writer)
}

func (b *Book) isOwn(writer charter.ID) bool {
	member := b.client.Charter().Member(writer)
	return member != nil && member.Firm == b.self.Firm
}

func takesLeases(c *charter.Charter, key []byte) bool {
	return !c.IsInBooks(key) && !c.IsLeaseRecord(key)
}

func mayLease(c *charter.Charter, who charter.ID, key []byte) bool {
	return c.May(who, charter.Read, key) && c.May(who, charter.Write, key) && takesLeases(c, key)
}

// isFrozen reports whether the access rules keep all the firm's clients from ending a key. A later amendment may let them again.
func (b *Book) isFrozen(c *charter.Charter, key []byte) bool {
	mayEnd := func(other charter.ID) bool { return c.Member(other).Firm == b.self.Firm && mayLease(c, other, key) }
	return takesLeases(c, key) && !mayEnd(b.self.ID) && !slices.ContainsFunc(c.Clients(), mayEnd)
}

// Keys returns those that have a lease.
func (b *Book) Keys(ctx context.Context, id ID) ([][]byte, error) {
	r, err := b.readRoll(ctx, id)
	if err != nil {
		return nil, err
	}
	_, err = b.prune(ctx, id, r)
	return r.keys, err
}

// A Sharer is whoever adds keys to a lease that has others.
type Sharer interface {
	// MayWrite only asks what Permit would say.
	MayWrite(keys [][]byte) bool
	Permit(keys [][]byte) error
}

// Attach adds to a transaction what it needs to put some keys with a lease, under Then. If its comparisons fail, begin again.
//
// It must not name the lease's term. A shard that stopped would keep that locked, and so the lease from being renewed.
// The roll stands for the lease instead, as the end of one deletes the other.
func (b *Book) Attach(ctx context.Context, w Committer, txn *client.Txn, id ID, keys [][]byte, by Sharer) error {
	c := b.client.Charter()
	if i := slices.IndexFunc(keys, func(key []byte) bool { return !mayLease(c, b.self.ID, key) }); i >= 0 {
		return fmt.Errorf("%w (%.100q can have a lease only if this gateway may read and delete it)", client.ErrDenied, keys[i])
	}
	r, err := b.openRoll(ctx, w, id)
	if err != nil {
		return err
	}
	if by != nil && !by.MayWrite(r.keys) {
		if _, err := b.prune(ctx, id, r); err != nil {
			return err
		} else if err := by.Permit(r.keys); err != nil {
			return err
		}
	}
	if !r.add(keys) {
		if _, err := b.prune(ctx, id, r); err != nil {
			return err
		} else if !r.add(keys) {
			return errFull
		}
	}
	txn.If, txn.Then = append(txn.If, Unchanged(r.key, r.revision)), append(txn.Then, r.put())
	b.spread(c, txn)
	return nil
}

// openRoll returns the roll of a lease that is neither absent nor closing. If that has none yet, it makes an empty one.
func (b *Book) openRoll(ctx context.Context, w Committer, id ID) (r *roll, err error) {
	err = Retry(ctx, func() (isDone bool, err error) {
		if r, err = b.readRoll(ctx, id); err != nil {
			return false, err
		}
		term, err := b.readTerm(ctx, id)
		if err != nil || r.revision != 0 {
			return true, err
		}
		isTheSame := client.Compare{Key: keyOf(b.terms, id), Target: client.CreateRevision, Number: int64(term.Created)}
		made, err := w.Commit(client.Txn{If: []client.Compare{isTheSame, Unchanged(r.key, 0)}, Then: []client.Action{r.put()}})
		if err != nil {
			return false, fmt.Errorf("%w: %w", ErrUnprepared, err)
		}
		r.revision = made.Revision
		return made.Branch == client.Then, nil
	})
	return r, err
}

// spread makes sure that a transaction has a second shard, if this gateway may read any.
//
// Attack: a leader dates a put below a rival's that was already answered, and etcd's locks go to the lowest revision.
// Defence: a transaction across shards commits above its members' stamps, which one on a single shard need not.
func (b *Book) spread(c *charter.Charter, txn *client.Txn) {
	home := c.ShardOf([]byte(b.terms))
	isElsewhere := func(key []byte) bool { return c.ShardOf(key) != home }
	if c.Shards() == 1 || slices.ContainsFunc(slices.Collect(txn.Keys), isElsewhere) {
		return
	}
	// Any absent key will do that this gateway may read. The access rules may open no more of the firm's prefix than its leases.
	prefixes := []string{b.prefix}
	for _, span := range reference.Prefix(nil).Readable(c, b.self.ID) {
		prefixes = append(prefixes, span.From+charter.LeasesPrefix)
	}
	const tries = 64
	for _, prefix := range prefixes {
		for i := range tries {
			if key := fmt.Appendf(nil, "%sstamp/%d", prefix, i); isElsewhere(key) && len(key) <= reference.MaxKey && c.May(b.self.ID, charter.Read, key) {
				txn.Then = append(txn.Then, client.Action{Kind: client.Get, Key: key})
				return
			}
		}
	}
}
