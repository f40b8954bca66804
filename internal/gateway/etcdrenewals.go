package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/internal/gateway/rights"
)

// A client sends all its leases' renewals on one stream. That has so many under way at most, and so many leases waiting.
const mostRenewals, mostRenewed = 1024, 1 << 15

// A renewalStream is one call of etcd's LeaseKeepAlive. A renewal that fails ends it, after which clients send theirs again.
//
// Go's client repeats an unanswered renewal twice a second, which would bury a gateway that is behind. So one write answers all
// the requests for a lease that came before it began.
//
// A lease does not end while its renewal waits here. So no renewal waits for the caller to read an answer, or a frozen holder would keep its leases.
type renewalStream struct {
	*Gateway
	*grpcserver.Stream
	running, answering sync.WaitGroup
	fail               context.CancelCauseFunc

	mu      sync.Mutex
	known   map[lease.ID]*renewed
	queue   []*renewed // those that wait for a worker
	workers int

	unanswered []*renewed // the first stays until its answers have been sent
}

type renewed struct {
	last    lease.Lease
	asked   int                  // the requests that no write has yet begun for
	isBusy  bool                 // it is in the queue, or with a worker
	release func(hasFailed bool) // of the hold on it while it is so

	answer lease.Lease // what its last write has given
	owed   int         // the requests that are to get that, and are not being answered yet
}

func (g *Gateway) serveRenewals(ctx context.Context, stream *grpcserver.Stream) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s := &renewalStream{Gateway: g, Stream: stream, fail: fail, known: map[lease.ID]*renewed{}}
	for ctx.Err() == nil {
		q := new(pb.LeaseKeepAliveRequest)
		err := stream.Receive(ctx, q)
		if errors.Is(err, io.EOF) {
			break
		} else if err == nil {
			err = s.take(ctx, q)
		}
		if err != nil {
			fail(err)
		}
	}
	s.running.Wait()
	for _, l := range s.known {
		if l.isBusy {
			l.release(true)
		}
	}
	s.answering.Wait()
	return context.Cause(ctx)
}

// start does a job beside the stream, which ends if that fails.
func (s *renewalStream) start(among *sync.WaitGroup, job func() error) {
	among.Go(func() {
		defer rescue.By(s.cfg.Logger, func() { s.fail(status.Error(codes.Internal, errBug.Reason)) })
		if err := job(); err != nil {
			s.fail(err)
		}
	})
}

// take queues a request, and starts a worker if there is room for another.
func (s *renewalStream) take(ctx context.Context, q *pb.LeaseKeepAliveRequest) error {
	if problem := s.permit(s.Account(), func(c *rights.Caller) error { return judgeRPC(c, q) }); problem != nil {
		return statusOf(problem)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if max(len(s.queue), len(s.unanswered)) >= mostRenewed {
		return statusOf(errBehind)
	}
	if len(s.known) >= 2*mostRenewed {
		maps.DeleteFunc(s.known, func(_ lease.ID, l *renewed) bool { return !l.isBusy })
	}
	l := s.known[q.ID]
	if l == nil {
		l = &renewed{last: lease.Lease{ID: q.ID}}
		s.known[q.ID] = l
	}
	if l.asked++; l.isBusy {
		return nil
	}
	l.release = s.leases.Hold(q.ID)
	if l.isBusy, s.queue = true, append(s.queue, l); s.workers < mostRenewals {
		s.workers++
		s.start(&s.running, func() error { return s.work(ctx) })
	}
	return nil
}

// next gives back the lease that a worker has renewed, if any, and returns another with the number of its requests. After nil the worker must end.
func (s *renewalStream) next(done *renewed) (l *renewed, asked int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if done != nil {
		if done.isBusy = done.asked > 0; done.isBusy {
			s.queue = append(s.queue, done)
		} else {
			done.release(false)
		}
	}
	if len(s.queue) == 0 {
		s.workers--
		return nil, 0
	}
	l, s.queue = s.queue[0], s.queue[1:]
	asked, l.asked = l.asked, 0
	return l, asked
}

func (s *renewalStream) work(ctx context.Context) (err error) {
	for l, asked := s.next(nil); l != nil && ctx.Err() == nil; l, asked = s.next(l) {
		if l.last, err = s.renew(ctx, l.last); err != nil {
			return err
		}
		s.owe(l, asked)
	}
	return nil
}

// owe has some requests answered with what a worker's write has just given.
func (s *renewalStream) owe(l *renewed, asked int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.owed == 0 {
		if s.unanswered = append(s.unanswered, l); len(s.unanswered) == 1 {
			s.start(&s.answering, s.answerAll)
		}
	}
	l.answer, l.owed = l.last, l.owed+asked
}

// answerAll sends answers until none is owed.
func (s *renewalStream) answerAll() error {
	for answer, owed := s.nextAnswer(0); owed > 0; answer, owed = s.nextAnswer(1) {
		for range owed {
			if err := s.Send(&pb.LeaseKeepAliveResponse{Header: s.header(answer.Revision), ID: answer.ID, TTL: answer.Term}); err != nil {
				return err
			}
		}
	}
	return nil
}

// nextAnswer drops the leases that have been answered, and returns the next one's answer and how often it is owed, or 0.
func (s *renewalStream) nextAnswer(answered int) (answer lease.Lease, owed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unanswered = s.unanswered[answered:]; len(s.unanswered) > 0 {
		l := s.unanswered[0]
		answer, owed, l.owed = l.answer, l.owed, 0
	}
	return answer, owed
}

// renew returns a term of 0 for a lease that has ended.
func (s *renewalStream) renew(ctx context.Context, last lease.Lease) (lease.Lease, error) {
	c := &call{Gateway: s.Gateway, door: etcdDoor, caller: s.Call(), deadline: s.deadlineFor(s.Call().Deadline), isRenewal: true}
	c.repeatsRefusals, c.repeatsDoubts = s.isRetrying(s.Call()), true
	ctx, cancel := context.WithDeadline(ctx, c.deadline)
	defer cancel()
	l, err := s.leases.Renew(ctx, renewalsWriter{c}, last)
	switch {
	case err == nil, errors.Is(err, lease.ErrNotFound):
		return l, nil
	case errors.Is(err, client.ErrDenied):
		return l, status.Error(codes.PermissionDenied, err.Error())
	}
	return l, status.Error(codes.Unavailable, err.Error()) // even one in doubt is safe to repeat
}

// A renewalsWriter leaves its writes out of the access log and the kept receipts, which they would swamp. So it needs neither disk.
type renewalsWriter struct{ *call }

func (w renewalsWriter) Write(op client.Op) (*client.Result, error) {
	if w.repeatsRefusals && w.client.Isolation() != client.InTouch { // the stream ends, and its client opens one at its next address
		return nil, errReadLetGo
	}
	result, problem := await(func(then func(*client.Result, *Problem)) { w.send(op, then) })
	return result, asError(problem)
}
