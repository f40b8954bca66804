package transport

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/program"
)

// greet has two servers connect to each other.
func (u *union) greet(a, b *node) {
	u.reaches(a, b, "hello")
	u.reaches(b, a, "hello")
}

// answerComesBack sends an answer, and reports whether it has come on the connection that the asker dialled.
func answerComesBack(t *testing.T, from, to *node) bool {
	t.Helper()
	sent := time.Since(epoch)
	from.say(to.self.ID, Fast|Back, "answer")
	for string(next(t, to.got).frame) != "answer" {
	}
	dialled := to.link(from.self.ID, Fast).queue.dialled.Load()
	return dialled != nil && dialled.heardAt.Load() >= int64(sent)
}

func TestAnAnswerGoesBackOnTheAskersConnection(t *testing.T) {
	u := newUnion(t)
	u.timing.beat = time.Hour
	asker, answerer := u.start(s1), u.start(s2)
	u.greet(asker, answerer)
	if !answerComesBack(t, answerer, asker) {
		t.Error("the answer took the other connection")
	}
}

func TestAnswersKeepTheirSendersOwnConnectionOpen(t *testing.T) {
	u := newUnion(t)
	u.timing.beat, u.timing.fastIdle = time.Hour, time.Hour
	asker, answerer := u.start(s1), u.start(s2)
	u.greet(asker, answerer)
	answerComesBack(t, answerer, asker)
	own := answerer.link(s1, Fast).queue.dialled.Load()
	own.used.Store(false)
	if answerComesBack(t, answerer, asker); !own.used.Load() {
		t.Error("it would be closed as idle")
	}
}

// An older program's certificate has only its build, whichever protocol that names.
func TestAnAnswerToAnOlderProgramTakesItsSendersOwnConnection(t *testing.T) {
	u := newUnion(t)
	asker := u.start(s1)
	key := u.keys[s1].Standard()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: program.This().Encode()}}
	older := tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
	config := asker.tlsConfig(asker.protocols(), nil)
	config.Certificates = []tls.Certificate{older}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	defer listener.Close()
	u.route(s1, listener.Addr().String())

	answerer := u.start(s2)
	answerer.say(s1, Fast, "")
	accepted := must(listener.Accept())
	defer accepted.Close()
	must(0, accepted.SetDeadline(time.Now().Add(patience)))
	must(io.ReadFull(accepted, make([]byte, 1)))
	must(asker.dial(t, answerer, func(c *tls.Config) { c.Certificates = config.Certificates }).Write([]byte{0}))
	next(t, answerer.got)

	answerer.say(s1, Fast|Back, "answer")
	got := make([]byte, 1+len("answer"))
	if _, err := io.ReadFull(accepted, got); err != nil || string(got[1:]) != "answer" {
		t.Errorf("the answerer's own connection has brought %q: %v", got, err)
	}
}

func TestAnAnswerGoesNowhereThatAnotherFrameCouldNot(t *testing.T) {
	u := newUnion(t)
	asker, answerer := u.start(s1), u.start(s2)
	u.greet(asker, answerer)
	twin := u.start(s1) // the route now leads to this one
	u.reaches(answerer, twin, "hello")
	u.reaches(asker, answerer, "question")
	answerer.say(s1, Fast|Back, "answer")
	for string(next(t, twin.got).frame) != "answer" {
	}

	u.route(s1, "127.0.0.1:1")
	eventually(t, "the connection to end", func() bool {
		answerer.routesFile.refresh()
		return answerer.link(s1, Fast).queue.dialled.Load() == nil
	})
	if answerer.link(s1, Fast).queue.writeBack([]outgoing{{frame: []byte("answer")}}) {
		t.Error("an answer has passed a route that is cut")
	}
}

func TestAnswersThatAreNotReadHoldUpNeitherSenderNorEachOther(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = 2 * patience
	const answers, size = 400, 60 << 10
	got, isFree := make(chan int, answers), make(chan struct{})
	asker := u.start(s1, func(c *Config) {
		greeted := c.Receive
		c.Receive = func(from Peer, lane Lane, frame []byte) {
			if len(frame) != size {
				greeted(from, lane, frame)
				return
			}
			<-isFree
			got <- int(frame[0])<<8 | int(frame[size-1])
		}
	})
	answerer := u.start(s2)
	u.greet(asker, answerer)
	for i := range answers {
		frame, burst := make([]byte, size), new(Burst)
		frame[0], frame[size-1] = byte(i>>8), byte(i)
		answerer.Add(burst, Peer{Member: s1}, Fast|Back, frame, Tally{})
		burst.Flush()
	}
	close(isFree)
	seen := map[int]bool{}
	for range answers {
		seen[next(t, got)] = true
	}
	if len(seen) != answers {
		t.Errorf("%d answers of %d have come", len(seen), answers)
	}
}
