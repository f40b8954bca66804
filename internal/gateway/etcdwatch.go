package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/feed"
	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

const (
	// notifyEvery is how often a quiet watch that asks for it is told its revision.
	notifyEvery = 5 * time.Second
	// cutOffLooks is how often in a row the gateway must seem cut off. That outlasts a failover.
	cutOffLooks = 5
	// fragmentBytes is about the most events that a fragment has. One more keeps it within gRPC's usual 4 MiB.
	fragmentBytes = 1 << 20
	// noWatch is the ID in the response that refuses a watch.
	noWatch = -1
)

// A watchStream is one call of etcd's Watch, which carries any number of watches.
type watchStream struct {
	*Gateway
	*grpcserver.Stream
	fail    context.CancelCauseFunc // ends them all, and the stream with that status
	running sync.WaitGroup
	watches sync.Map // those that run, by their IDs
	nextID  int64
}

// An etcdWatch is one of those. Each header has the revision through which it has been given all, since clients resume from that.
type etcdWatch struct {
	*watchStream
	id                                     int64
	notifies, fragments, noPuts, noDeletes bool // as its request says
	span                                   reference.Span
	isNamed                                bool // its caller has chosen its ID
	cancel                                 context.CancelCauseFunc
	created, ended                         chan struct{} // each is closed once the caller has been told so
	isAsked                                atomic.Bool   // for its progress

	through uint64
	told    time.Time // when the caller last heard of it; zero before it is created
}

var (
	errCancelled = errors.New("the caller has cancelled the watch")
	// errReconnect ends a stream as a success, since Node lets an error overtake the responses before it.
	errReconnect = errors.New("the caller must connect again")
	errGivenUp   = errors.New("a second watch was asked for before the first had begun, and Python's etcd3 would confuse them: create one at a time, or give each a watch_id")
)

func (s *watchStream) isPythons() bool { return strings.Contains(s.Call().Agent, "grpc-python") }

func (g *Gateway) serveWatches(ctx context.Context, stream *grpcserver.Stream) error {
	s := &watchStream{Gateway: g, Stream: stream}
	ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	if slices.Contains(s.Call().Metadata(rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader) {
		go s.endIfCutOff(ctx)
	}
	for ctx.Err() == nil {
		q := new(pb.WatchRequest)
		err := s.Receive(ctx, q)
		if errors.Is(err, io.EOF) {
			break // the watches go on
		} else if err == nil {
			err = s.act(ctx, q)
		}
		if err != nil {
			s.fail(err)
		}
	}
	if s.running.Wait(); errors.Is(context.Cause(ctx), errReconnect) {
		return nil
	}
	return context.Cause(ctx)
}

// endIfCutOff ends a stream that requires a leader once this gateway is cut off, so that its caller can go to another.
func (s *watchStream) endIfCutOff(ctx context.Context) {
	for looks, inVain := time.Tick(lookEvery), 0; inVain < cutOffLooks; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		if inVain++; !s.lookout.isCutOff() {
			inVain = 0
		}
	}
	s.fail(rpctypes.ErrGRPCNoLeader)
}

func (s *watchStream) act(ctx context.Context, q *pb.WatchRequest) error {
	switch q := q.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		return s.create(ctx, q.CreateRequest)
	case *pb.WatchRequest_CancelRequest:
		if w, ok := s.watches.Load(q.CancelRequest.WatchId); ok {
			w.(*etcdWatch).cancel(errCancelled)
			<-w.(*etcdWatch).ended // so that its ID is free again
		}
	case *pb.WatchRequest_ProgressRequest: // each watch has a revision of its own, and so answers for itself
		for _, w := range s.watches.Range {
			w.(*etcdWatch).isAsked.Store(true)
		}
	}
	return nil
}

// create returns once the request has its response, as callers pair those by their order.
func (s *watchStream) create(ctx context.Context, q *pb.WatchCreateRequest) error {
	w := &etcdWatch{
		watchStream: s, id: q.WatchId, isNamed: q.WatchId != 0,
		notifies: q.ProgressNotify, fragments: q.Fragment, created: make(chan struct{}), ended: make(chan struct{}),
		noPuts: slices.Contains(q.Filters, pb.WatchCreateRequest_NOPUT), noDeletes: slices.Contains(q.Filters, pb.WatchCreateRequest_NODELETE),
	}
	for isFree := q.WatchId != 0; !isFree; s.nextID++ {
		w.id, isFree = s.nextID, !s.has(s.nextID)
	}
	if w.id < 0 || s.has(w.id) || q.StartRevision < 0 {
		return s.refuse(Invalid.Because("the watch's ID is in use, or that or its revision is negative"))
	}
	f := client.Feed{Span: spanOf(q.Key, q.RangeEnd), Previous: q.PrevKv}
	if problem := s.permitRead(s.Account(), f.Span); problem != nil {
		return s.refuse(problem)
	}
	if w.span = f.Span; q.StartRevision > 0 {
		f.After = max(uint64(q.StartRevision)-1, beginning)
	}
	w.through = f.After
	ctx, w.cancel = context.WithCancelCause(ctx)
	s.watches.Store(w.id, w)
	s.running.Go(func() {
		defer close(w.ended)
		defer s.watches.Delete(w.id)
		defer w.cancel(nil)
		defer rescue.By(s.cfg.Logger, func() { s.fail(status.Error(codes.Internal, errBug.Reason)) })
		if err := w.end(w.follow(ctx, f)); err != nil {
			s.fail(err)
		}
	})
	select {
	case <-w.created:
	case <-w.ended:
	}
	return nil
}

// follow delivers a feed, and returns why that has ended.
//
// A client resumes from the last revision that it has heard of, which for a lock's standby may have expired long ago.
// But a watch of one key has missed nothing if that still had the same record at a revision which is kept,
// and no restore can have taken back a later one.
func (w *etcdWatch) follow(ctx context.Context, f client.Feed) error {
	const mostTries = 4 // the oldest revision moves on meanwhile
	err := w.feeds.Watch(ctx, f, w.Account(), w.cfg.Timeout, w.deliver)
	for try := 0; try < mostTries && f.IsOneKey(); try++ {
		compacted, isCompacted := errors.AsType[*client.CompactedError](err)
		if !isCompacted || compacted.Oldest <= w.through {
			break
		}
		reading, cancel := context.WithTimeout(ctx, w.cfg.Timeout)
		kept, failure := w.client.Range(reading, client.Range{Span: f.Span, Revision: compacted.Oldest, KeysOnly: true})
		cancel()
		switch {
		case errors.Is(failure, client.ErrCompacted):
			err = failure
		case failure != nil || len(kept.Records) == 0 || kept.Records[0].Revision > w.through || !w.followsAllRestores(ctx, &kept.Records[0]):
			return err
		default:
			f.After, w.through = compacted.Oldest, compacted.Oldest
			err = w.feeds.Watch(ctx, f, w.Account(), w.cfg.Timeout, w.deliver)
		}
	}
	return err
}

// followsAllRestores reports whether a record is known to have been written after every restore of its shard.
func (w *etcdWatch) followsAllRestores(ctx context.Context, r *client.Record) bool {
	union := w.charter()
	restores := ranking.Restores(union, union.ShardOf(r.Key))
	if len(restores) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, w.cfg.Timeout)
	defer cancel()
	v, _, err := w.client.Recall(ctx, r.Key, r.Revision)
	return err == nil && !slices.ContainsFunc(restores, func(restore *charter.Recovery) bool { return v.Index <= restore.BaseIndex })
}

func (s *watchStream) has(id int64) bool {
	_, ok := s.watches.Load(id)
	return ok
}

func (s *watchStream) refuse(problem *Problem) error {
	return s.Send(&pb.WatchResponse{Header: s.header(0), WatchId: noWatch, Created: true, Canceled: true, CancelReason: problem.Reason})
}

// mayBeGivenUp reports whether the caller has gone on without waiting for the watch to be created. Python's etcd3 does so
// after its time-out, and then gives the late answer, and all that watch's events, to whichever it creates next.
// It never asks for two at once otherwise. The time between them says nothing, as both may have waited through a pause.
func (w *etcdWatch) mayBeGivenUp() bool {
	return w.told.IsZero() && w.isPythons() && !w.isNamed && w.HasWaiting(isCreation)
}

func isCreation(request []byte) bool {
	const createRequest = 1 // the field's number
	field, _, _ := protowire.ConsumeTag(request)
	return field == createRequest
}

func (w *etcdWatch) deliver(b client.Batch) error {
	if w.mayBeGivenUp() {
		return errGivenUp
	}
	if problem := w.permitRead(w.Account(), w.span); problem != nil { // the policy may have changed
		return problem
	}
	response := &pb.WatchResponse{Header: w.header(b.Through), WatchId: w.id, Created: w.told.IsZero()}
	for i := range b.Changes {
		change := &b.Changes[i]
		event, isUnwanted := &mvccpb.Event{Kv: keyValue(&change.Record), PrevKv: keyValue(change.Previous)}, w.noPuts
		if change.Deleted() {
			event.Type, isUnwanted = mvccpb.Event_DELETE, w.noDeletes
		}
		if !isUnwanted && !w.hides(change.Key) {
			response.Events = append(response.Events, event)
		}
	}
	if response.Created {
		defer close(w.created)
	}
	w.through = b.Through
	if response.Created || len(response.Events) > 0 {
		if err := w.tell(response); err != nil {
			return err
		}
	}
	if w.isAsked.Swap(false) || w.notifies && time.Since(w.told) >= notifyEvery {
		return w.tell(&pb.WatchResponse{Header: response.Header, WatchId: w.id})
	}
	return nil
}

func (w *etcdWatch) tell(response *pb.WatchResponse) error {
	w.told = time.Now()
	var fragments []proto.Message
	for i, size := 0, 0; w.fragments && i < len(response.Events); i++ {
		if size >= fragmentBytes {
			fragments = append(fragments, &pb.WatchResponse{Header: response.Header, WatchId: w.id, Events: response.Events[:i], Fragment: true})
			response.Events, i, size = response.Events[i:], 0, 0
		}
		size += proto.Size(response.Events[i])
	}
	return w.Send(append(fragments, response)...) // Go's client drops another watch's response that comes between them
}

// end tells the caller why a watch has ended, or returns the error with which its whole stream must end. Clients resume
// a watch only when its stream breaks, so that is how it says "try again". And each library hears only some endings:
//
//   - Go's drops the reason of a cancellation. When its stream breaks it creates its watches again, and does hear a refusal.
//   - Node's creates no further watch after a refusal, until its stream ends. It may drop a cancellation that follows a creation at once.
//   - Python's ignores both, and hears only "compacted" without losing its other watches. Its program then lists or watches again, and learns the rest.
func (w *etcdWatch) end(why error) error {
	problem := explain(client.Get, false, why)
	last := &pb.WatchResponse{Header: w.header(w.through), WatchId: w.id, Canceled: true}
	// A library creates its watches one at a time, so one that it tries again and again holds up others, whose shards may serve.
	wouldHoldUpOthers := w.lookout.anyServes()
	cannotBegin := w.told.IsZero() && errors.Is(why, client.ErrRefused) && !errors.Is(why, feed.ErrClosed) && wouldHoldUpOthers
	switch {
	case errors.Is(why, errCancelled):
		return w.Send(last)
	case problem.Outcome == Compacted:
		last.CompactRevision, last.CancelReason = int64(w.through)+1, rpctypes.ErrCompacted.Error()
		if compacted, ok := errors.AsType[*client.CompactedError](why); ok {
			last.CompactRevision = int64(compacted.Oldest) + 1 // the lowest at which a watch can start
		}
		return w.createAndCancel(last)
	case problem.Outcome == Refused && !cannotBegin:
	case w.isPythons() && !w.told.IsZero() && w.hasNeighbours():
		last.CompactRevision, last.CancelReason = int64(w.through)+1, problem.Reason
		return w.Send(last)
	case w.isPythons():
		return statusOf(problem)
	case fromNode(w.Call()) && w.told.IsZero():
		return cmp.Or(w.refuse(problem), errReconnect)
	case fromNode(w.Call()):
		last.CancelReason = problem.Reason
		return w.Send(last)
	case w.told.IsZero():
		return w.refuse(problem)
	}
	return status.Error(codes.Unavailable, problem.Reason)
}

func (w *etcdWatch) hasNeighbours() bool {
	for _, other := range w.watches.Range {
		if other != w {
			return true
		}
	}
	return false
}

// createAndCancel sends a watch's last response. As in etcd, it is created first.
func (w *etcdWatch) createAndCancel(last *pb.WatchResponse) error {
	if err := w.deliver(client.Batch{Through: w.through}); err != nil {
		return err
	}
	return w.Send(last)
}
