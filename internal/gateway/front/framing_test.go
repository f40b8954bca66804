package front_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestARequestWithTwoFramingsIsRefusedAndEndsItsConnection(t *testing.T) {
	f := start(t, nil)
	const old, put, chunks = "PUT /k HTTP/1.0|Host: localhost|Connection: keep-alive|", "PUT /k HTTP/1.1|Host: localhost|", "|1|a|0||"
	sound := []string{put + "Content-Length: 1||a", put + "Transfer-Encoding: chunked|" + chunks, old + "Content-Length: 1||a"}
	for _, faulty := range []string{
		old + "Transfer-Encoding: chunked|Content-Length: 11|" + chunks,
		old + "X: a HTTP/1.1|transfer-encoding: chunked|Content-Length: 11|" + chunks,
		put + "Content-Length: 3|X: " + strings.Repeat("x", 9000) + "|TRANSFER-ENCODING: chunked|" + chunks,
	} {
		for before := range len(sound) + 1 {
			conn := send(t, f.HTTPAddress(), "")
			answers := bufio.NewReader(conn)
			ask := func(request string) string {
				io.WriteString(conn, strings.ReplaceAll(request, "|", "\r\n"))
				return answer(http.ReadResponse(answers, nil))
			}
			for _, request := range sound[:before] {
				if got := ask(request); got != "200 0 false 1" {
					t.Fatalf("%s gets %s", request, got)
				}
			}
			if got := ask(faulty); !strings.HasPrefix(got, "400") {
				t.Errorf("after %d requests, %.100s gets %s", before, faulty, got)
			} else if _, err := answers.ReadByte(); err == nil {
				t.Error("the connection stays open")
			}
			conn.Close()
		}
	}
}
