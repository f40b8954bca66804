package session_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
)

// BenchmarkCall is a client's work for one call, from Start to its result, with encoding and decoding but no network.
// One call in five is a write, and values have 1 KiB. The calls of a batch share a receipt.
func BenchmarkCall(b *testing.B) {
	for _, batch := range []int{1, 16, 128} {
		b.Run(fmt.Sprint("batch=", batch), func(b *testing.B) {
			w, key := newWorld(b, 1), strings.Repeat("k", 32)
			ops := []session.Op{put(key, strings.Repeat("v", 1<<10)), get(key), get(key), get(key), get(key)}
			w.do(ops[0])
			done := func(_ *session.Result, err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			var buf []byte
			b.ReportAllocs()
			b.ResetTimer()
			for n := 0; n < b.N; n += batch {
				for i := range batch {
					w.s.Start(ops[(n+i)%len(ops)], timeout, done)
				}
				w.s.Flush()
				out := w.pending[0]
				buf, _ = frame.Append(buf[:0], out.Frame)

				b.StopTimer()
				w.pending = w.pending[:0]
				reply, _ := frame.Encode(&frame.Replies{Replies: []frame.Reply{w.order(out.Frame.(*frame.Requests).Calls...)}})
				b.StartTimer()

				f, err := frame.Decode(w.checker, out.To.Member, reply)
				done(nil, err)
				w.s.Handle(transport.Peer{Member: out.To.Member}, f)
			}
			if w.s.UnderWay() != 0 {
				b.Fatal("some calls were not answered")
			}
		})
	}
}

// BenchmarkThinGet is the same for a dated get among 240 servers, where each reply has a frame and three seals of its own.
// The replies of a sweep are checked together.
func BenchmarkThinGet(b *testing.B) {
	for _, c := range []struct {
		sweep        int
		wantsReceipt bool
	}{{2, true}, {8, true}, {8, false}, {32, false}} {
		b.Run(fmt.Sprintf("sweep=%d,receipt=%t", c.sweep, c.wantsReceipt), func(b *testing.B) {
			w, decode, checks := newWorldOf(b, 240, 2000), frame.Decode, 0
			if w.do(get("k")); !c.wantsReceipt {
				decode = frame.DecodeByLink
			}
			batch, frames, replies := w.checker.NewBatch(), make([]frame.Frame, c.sweep), make([][]byte, c.sweep)
			b.ReportAllocs()
			b.ResetTimer()
			for n := 0; n < b.N; n += c.sweep {
				for i := range c.sweep {
					w.s.Start(datedGet(fmt.Sprint(n+i), c.wantsReceipt), timeout, func(_ *session.Result, err error) { w.must(err) })
				}
				w.s.Flush()

				b.StopTimer()
				var from []transport.Peer
				for _, out := range w.pending {
					if f, ok := out.Frame.(*frame.Requests); ok {
						for _, call := range f.Calls {
							replies[len(from)], _ = frame.Encode(&frame.Replies{Replies: []frame.Reply{w.order(call)}})
							from = append(from, out.To)
						}
					}
				}
				w.pending = w.pending[:0]
				b.StartTimer()

				for i, peer := range from {
					frames[i], _ = decode(batch.Checker(), peer.Member, replies[i])
				}
				if checks += batch.Len(); !batch.Verify() {
					b.Fatal("a signature is bad")
				}
				for i, peer := range from {
					w.s.Handle(peer, frames[i])
				}
				w.waited += time.Millisecond
				w.flush()
			}
			if w.s.UnderWay() != 0 {
				b.Fatal("some calls were not answered")
			}
			b.ReportMetric(float64(checks)/float64(b.N), "checks/op")
		})
	}
}
