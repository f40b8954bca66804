package session_test

import (
	"fmt"
	"strings"
	"testing"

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
