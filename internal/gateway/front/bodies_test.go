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
