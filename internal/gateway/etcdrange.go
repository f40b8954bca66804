package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

const (
	// maxRangeBytes bounds one response to etcd's Range, which has no limit unless its caller gives one.
	maxRangeBytes = 128 << 20
	// keyValueBytes is what a record there counts for, beside its key and value.
	keyValueBytes = 128
)

var errLongRange = Invalid.Because("the range has over %d MiB: give a limit, and go on after the last key at the same revision", maxRangeBytes>>20)

// spanOf returns the keys that etcd means by a key and the end of its range. No key is longer than the bounds that it keeps.
func spanOf(key, end []byte) reference.Span {
	switch {
	case len(end) == 0:
		end = append(slices.Clip(key), 0)
	case string(end) == "\x00":
		end = []byte(reference.EndOfKeys)
	}
	bound := func(b []byte) string { return string(b[:min(len(b), reference.MaxBound)]) }
	return reference.Span{From: bound(key), To: bound(end)}
}

func keyValue(r *client.Record) *mvccpb.KeyValue {
	if r == nil {
		return nil
	}
	return &mvccpb.KeyValue{Key: r.Key, Value: r.Value, CreateRevision: int64(r.Created), ModRevision: int64(r.Revision), Version: int64(r.Version), Lease: session.LeaseIn(r.Salt)}
}

// hides reports whether etcd's listings and watches leave a key out, as etcd has no keys for its leases. Those over HTTP show it.
func (g *Gateway) hides(key []byte) bool { return g.charter().IsLeaseRecord(key) }

func hasFilter(q *pb.RangeRequest) bool {
	return q.MinModRevision != 0 || q.MaxModRevision != 0 || q.MinCreateRevision != 0 || q.MaxCreateRevision != 0
}

func passesFilter(q *pb.RangeRequest, kv *mvccpb.KeyValue) bool {
	within := func(n, least, most int64) bool { return n >= least && (most == 0 || n <= most) }
	return within(kv.ModRevision, q.MinModRevision, q.MaxModRevision) && within(kv.CreateRevision, q.MinCreateRevision, q.MaxCreateRevision)
}

var orders = map[pb.RangeRequest_SortTarget]func(a, b *mvccpb.KeyValue) int{
	pb.RangeRequest_KEY:     func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) },
	pb.RangeRequest_VERSION: func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.Version, b.Version) },
	pb.RangeRequest_CREATE:  func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) },
	pb.RangeRequest_MOD:     func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) },
	pb.RangeRequest_VALUE:   func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Value, b.Value) },
}

func checkRange(q *pb.RangeRequest) error {
	if problem := check(client.Op{Key: q.Key}); problem != nil && len(q.RangeEnd) == 0 {
		return statusOf(problem)
	} else if orders[q.SortTarget] == nil || pb.RangeRequest_SortOrder_name[int32(q.SortOrder)] == "" {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// list serves a Range of several keys, or at a revision.
func (r *rpc) list(q *pb.RangeRequest) error {
	if err := checkRange(q); err != nil {
		return err
	}
	r.Go(func() {
		if response, problem := r.gather(q); problem != nil {
			r.fail(problem)
		} else {
			r.End(response, nil)
		}
	})
	return nil
}

// gather reads pages until it has the response. Any order but that of keys needs them all, as does a count.
func (r *rpc) gather(q *pb.RangeRequest) (*pb.RangeResponse, *Problem) {
	room := r.Account().Claim()
	defer room.Release()
	return r.gatherIn(&room, q)
}

// gatherIn begins with the room that a claim has. If it succeeds, it leaves that empty.
func (r *rpc) gatherIn(room *share.Claim, q *pb.RangeRequest) (*pb.RangeResponse, *Problem) {
	isInOrder := q.SortTarget == pb.RangeRequest_KEY && q.SortOrder != pb.RangeRequest_DESCEND
	wanted := client.Range{
		Span: spanOf(q.Key, q.RangeEnd), Revision: uint64(max(q.Revision, 0)),
		KeysOnly: q.CountOnly || q.KeysOnly && q.SortTarget != pb.RangeRequest_VALUE,
	}
	stopsAtLimit := isInOrder && q.Limit > 0 && !q.CountOnly && !hasFilter(q)
	response := new(pb.RangeResponse)
	held, spare := 0, 0
	if leases := reference.Prefix([]byte(charter.LeasesPrefix)); wanted.Span.From < leases.To && leases.From < wanted.Span.To {
		spare = 1 // a page's "more" may be only hidden records, so it takes a record over the limit to tell
	}
	for hasEnded := false; !hasEnded; {
		if !room.Resize(held + roomFor(wanted)) {
			return nil, front.ErrCrowded
		}
		if stopsAtLimit {
			wanted.Limit = int(min(max(q.Limit-response.Count, 1), client.MaxLimit-int64(spare))) + spare
		}
		page, problem := r.page(wanted)
		if problem != nil {
			return nil, problem
		}
		all := len(page.Records)
		if page.Records = slices.DeleteFunc(page.Records, func(record client.Record) bool { return r.hides(record.Key) }); len(page.Records) < all {
			spare = client.MaxLimit
		}
		if held = addPage(response, q, page.Listing, isInOrder); held > maxRangeBytes {
			return nil, errLongRange
		}
		if stopsAtLimit && spare == 0 && page.More && page.passed == nil && response.Count == q.Limit {
			response.More, response.Count = true, q.Limit+1
		}
		response.Header, wanted, hasEnded = r.header(page.Revision), page.Next, !page.More || isInOrder && response.More
	}
	for i := 0; q.KeysOnly && i < len(response.Kvs); i++ {
		response.Kvs[i].Value = nil
	}
	room.Trim(held) // a Txn gathers many
	r.Keep(room)
	return response, nil
}

// page reads one, if the caller still waits. Each has the gateway's whole time.
func (r *rpc) page(wanted client.Range) (*rangePage, *Problem) {
	if r.Gone() {
		return nil, errLate
	}
	ctx, cancel := context.WithDeadline(context.Background(), r.deadlineFor(r.Deadline))
	defer cancel()
	ctx, end := r.context(ctx, toRead)
	defer end()
	page, problem := r.readRange(ctx, etcdDoor, wanted)
	return page, orWhyLetGo(ctx, problem)
}

// addPage leaves in a response the first records so far, up to the limit, and returns their bytes.
func addPage(response *pb.RangeResponse, q *pb.RangeRequest, page *client.Listing, isInOrder bool) (held int) {
	response.Count += int64(len(page.Records))
	for i := range page.Records {
		if kv := keyValue(&page.Records[i]); !q.CountOnly && passesFilter(q, kv) {
			kv.Key, kv.Value = bytes.Clone(kv.Key), bytes.Clone(kv.Value) // or one record would keep its whole page in memory
			response.Kvs = append(response.Kvs, kv)
		}
	}
	isOverLimit := q.Limit > 0 && int64(len(response.Kvs)) > q.Limit
	switch order := orders[q.SortTarget]; {
	case isInOrder || page.More && !isOverLimit:
	case q.SortOrder == pb.RangeRequest_DESCEND:
		slices.SortStableFunc(response.Kvs, func(a, b *mvccpb.KeyValue) int { return order(b, a) })
	default:
		slices.SortStableFunc(response.Kvs, order)
	}
	if isOverLimit {
		response.Kvs, response.More = slices.Delete(response.Kvs, int(q.Limit), len(response.Kvs)), true
	}
	for _, kv := range response.Kvs {
		held += keyValueBytes + len(kv.Key) + len(kv.Value)
	}
	return held
}
