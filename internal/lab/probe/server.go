package probe

import (
	"context"
	"net"
	"os"
	"sync"

	"quayside.example/ledgerwatch/charter"
)

// The log is written round and round within logBytes, which are laid out first, so that a sync extends no file.
const logBytes = 16 << 20

type record struct {
	revision uint64
	value    []byte
}

// An unsynced value waits for the log.
type unsynced struct {
	value  []byte
	synced func()
}

type server struct {
	Network
	linkTo func(charter.ID) (*link, error)
	toLog  chan unsynced
	fail   context.CancelCauseFunc

	mu       sync.Mutex
	revision uint64
	records  map[string]record // of the shards that it leads
}

// Serve stands for one server, until ctx ends or something fails. It closes the listener.
func (n Network) Serve(ctx context.Context, listener net.Listener, log *os.File) error {
	running, fail := context.WithCancelCause(ctx)
	s := &server{Network: n, linkTo: n.dialer(running), toLog: make(chan unsynced, 1<<16), fail: fail, records: map[string]record{}}
	context.AfterFunc(running, func() { _ = listener.Close() }) // that ends accept
	go func() { fail(s.accept(running, listener)) }()
	if fail(s.keep(running, log)); ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (s *server) accept(ctx context.Context, listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		l := newLink(conn)
		go l.run(ctx, func(m message) { s.handle(l, m) })
	}
}

// keep syncs together all that came during the last sync.
func (s *server) keep(ctx context.Context, log *os.File) error {
	if _, err := log.Write(make([]byte, logBytes)); err != nil {
		return err
	}
	for offset := 0; ; {
		var batch []unsynced
		select {
		case <-ctx.Done():
			return nil
		case first := <-s.toLog:
			batch = append(batch, first)
		}
		for range len(s.toLog) {
			batch = append(batch, <-s.toLog)
		}
		var bytes []byte
		for _, u := range batch {
			bytes = append(bytes, u.value...)
		}
		if _, err := log.WriteAt(bytes, int64(offset)); err != nil {
			return err
		}
		if err := log.Sync(); err != nil {
			return err
		}
		offset = (offset + len(bytes)) % logBytes
		for _, u := range batch {
			u.synced()
		}
	}
}

func (s *server) handle(from *link, m message) {
	switch m.Kind {
	case get:
		s.mu.Lock()
		r, index := s.records[string(m.Key)], s.revision
		s.mu.Unlock()
		from.send(message{ID: m.ID, Value: r.value, Revision: r.revision, Index: index})
	case copyOut:
		s.toLog <- unsynced{m.Value, func() { from.send(message{ID: m.ID}) }}
	case put:
		reply := s.apply(m)
		synced := afterAll(func() { from.send(reply) })
		home := s.home(m.Key)
		for _, follower := range home[1:] {
			l, err := s.linkTo(follower)
			if err != nil {
				s.fail(err)
				return
			}
			l.ask(message{Kind: copyOut, Key: m.Key, Value: m.Value}, func(message) { synced() })
		}
		s.toLog <- unsynced{m.Value, synced}
	}
}

func (s *server) apply(m message) (reply message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply = message{ID: m.ID, Revision: s.records[string(m.Key)].revision}
	if reply.Conflict = m.If && m.Revision != reply.Revision; !reply.Conflict {
		s.revision++
		s.records[string(m.Key)] = record{s.revision, m.Value}
	}
	reply.Index = s.revision
	return reply
}
