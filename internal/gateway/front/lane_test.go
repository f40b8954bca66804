package front_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

const plainGet = "GET /k HTTP/1.1|Host: localhost||"

// converse sends some pieces on one connection, with | for the end of a line, and returns all the answers.
func (f *fixture) converse(t *testing.T, pieces ...string) (answers []string) {
	conn := send(t, f.HTTPAddress(), "")
	defer conn.Close()
	for _, piece := range append(pieces, "GET /k HTTP/1.1|Host: localhost|Connection: close||") {
		io.WriteString(conn, strings.ReplaceAll(piece, "|", "\r\n"))
		time.Sleep(5 * time.Millisecond) // they may yet be read together, and the answers must be the same
	}
	for in := bufio.NewReader(conn); ; {
		got, err := http.ReadResponse(in, nil)
		if err != nil {
			return answers
		}
		// A refusal's body ends with the connection, which is reset if the last piece was never read.
		body, err := io.ReadAll(got.Body)
		if got.Body.Close(); err != nil && !errors.Is(err, syscall.ECONNRESET) {
			t.Fatal(err)
		}
		answers = append(answers, fmt.Sprintf("%d %s%s%s", got.StatusCode, body, got.Header.Get("Content-Type"), got.Header.Get("Cache-Control")))
	}
}

// The lane must never read a stream of requests otherwise than net/http's server does, or a proxy's request could hide another.
func TestTheLaneAnswersAsTheServerDoes(t *testing.T) {
	t.Parallel()
	f := start(t, nil)
	const put, leavesTheLane = "PUT /k HTTP/1.1|Host: localhost|", "OPTIONS /k HTTP/1.1|Host: localhost||"
	for name, pieces := range map[string][]string{
		"several at once":          {plainGet + put + "Content-Length: 3||abc" + plainGet},
		"a body that comes later":  {put + "Content-Length: 3||", "a", "bc"},
		"a head in two pieces":     {"GET /k HTTP/1.1|Ho", "st: localhost||"},
		"a request as a body":      {put + "Content-Length: 36||" + plainGet},
		"a body with a get":        {"GET /k HTTP/1.1|Host: localhost|Content-Length: 36||" + plainGet},
		"a large body":             {put + "Content-Length: 8190||" + strings.Repeat("x", 8190)},
		"a large head":             {put + "A: " + strings.Repeat("x", 9000) + "|Content-Length: 0||"},
		"chunks":                   {put + "Transfer-Encoding: chunked||1|a|0||"},
		"chunks and a length":      {put + "Content-Length: 3|Transfer-Encoding: chunked||1|a|0||"},
		"a wish to continue":       {put + "Expect: 100-continue|Content-Length: 1||", "a"},
		"bare ends of lines":       {"GET /k HTTP/1.1\nHost: localhost\n\n" + plainGet},
		"a line between requests":  {plainGet + "|" + plainGet},
		"two lengths":              {put + "Content-Length: 1|Content-Length: 2||ab"},
		"a space before a colon":   {put + "Content-Length : 1||a"},
		"a control byte":           {put + "A: \x01|Content-Length: 0||"},
		"no host":                  {"GET /k HTTP/1.1||"},
		"two hosts":                {"GET /k HTTP/1.1|Host: localhost|Host: localhost||"},
		"another host":             {"GET /k HTTP/1.1|Host: elsewhere.example||"},
		"a host with a space":      {"GET /k HTTP/1.1|Host: local host||"},
		"an old version":           {"GET /k HTTP/1.0|Host: localhost||"},
		"a condition with a query": {"GET /k?a HTTP/1.1|Host: localhost|If-Match: 7||"},
	} {
		inLane := f.converse(t, append([]string{plainGet}, pieces...)...)
		byServer := f.converse(t, append([]string{leavesTheLane}, pieces...)...)
		if got, want := strings.Join(inLane, "\n"), strings.Join(byServer, "\n"); got != want || len(inLane) < 2 {
			t.Errorf("%s: the lane answers\n%s\nand the server\n%s", name, got, want)
		}
	}
}

func TestTheLaneNoticesACallerThatHangsUpAndKeepsOneThatWaits(t *testing.T) {
	t.Parallel()
	f := start(t, nil)
	const slow = "GET /hold HTTP/1.1\r\nHost: localhost\r\n\r\n"
	conn := send(t, f.HTTPAddress(), slow)
	call := <-f.heldOverHTTP
	time.Sleep(300 * time.Millisecond) // so that the lane is watching
	io.WriteString(conn, slow)
	if call.ctx.Err() != nil {
		t.Error("a caller that waits is taken to have gone")
	}
	close(call.release)
	if got := answer(http.ReadResponse(bufio.NewReader(conn), nil)); !strings.HasPrefix(got, "200") {
		t.Errorf("a slow call got %s", got)
	}
	call = <-f.heldOverHTTP
	defer close(call.release)
	conn.Close()
	eventually(t, "the call's context ends", func() bool { return call.ctx.Err() != nil })
}

func TestTheLaneAnswersARequestThatCameTogetherWithASlowOne(t *testing.T) {
	t.Parallel()
	f := start(t, nil)
	conn := send(t, f.HTTPAddress(), "GET /hold HTTP/1.1\r\nHost: localhost\r\n\r\n"+strings.ReplaceAll(plainGet, "|", "\r\n"))
	defer conn.Close()
	call := <-f.heldOverHTTP
	time.Sleep(300 * time.Millisecond) // so that the lane is watching
	close(call.release)
	in := bufio.NewReader(conn)
	for _, which := range []string{"first", "second"} {
		if got := answer(http.ReadResponse(in, nil)); !strings.HasPrefix(got, "200") {
			t.Fatalf("the %s request got %s", which, got)
		}
	}
}
