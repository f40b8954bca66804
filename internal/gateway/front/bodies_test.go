package front

import (
	"fmt"
	"slices"
	"testing"
)

func TestAValueThatQuotesAFaultyHeadIsNoFault(t *testing.T) {
	const faulty = "PUT /v1/kv/k HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n"
	for _, request := range []string{
		fmt.Sprintf("PUT /v1/kv/k HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(faulty), faulty),
		fmt.Sprintf("PUT /v1/kv/k HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;a=b\r\n\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(faulty), faulty),
	} {
		for _, size := range []int{1, 7, 1000} {
			var f framing
			for part := range slices.Chunk([]byte(request+request), size) {
				f.scan(part)
			}
			if f.hasSeenFault.Load() {
				t.Errorf("in reads of %d bytes, %q is called faulty", size, request)
			}
			if f.scan([]byte(faulty)); !f.hasSeenFault.Load() {
				t.Errorf("in reads of %d bytes, %q hides the faulty head after it", size, request)
			}
		}
	}
}

func TestNoQuotedLengthHidesAFaultyHead(t *testing.T) {
	const chunked, quoted = "PUT /k HTTP/1.1\r\nTransfer-Encoding: chunked\r\n", "PUT /x HTTP/1.1\r\nContent-Length: 100000\r\n\r\n"
	for name, before := range map[string]string{
		"after a long extension": fmt.Sprintf("%s\r\n%x;a=%070d\r\n%s\r\n0\r\n\r\n", chunked, len(quoted), 0, quoted),
		"in a trailer":           chunked + "\r\n0\r\nX: " + quoted,
		"after a long length":    fmt.Sprintf("PUT /k HTTP/1.1\r\nContent-Length: %070d\r\n\r\n%s", len(quoted), quoted),
	} {
		var f framing
		if f.scan([]byte(before + chunked + "Content-Length: 3\r\n\r\n")); !f.hasSeenFault.Load() {
			t.Errorf("a length that is quoted %s hides it", name)
		}
	}
}
