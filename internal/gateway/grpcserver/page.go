package grpcserver

import (
	"net/http"
	"strconv"
)

// A Page is the small answer to a request that is not gRPC's.
type Page struct {
	Code       int
	Type, Body string
}

// For returns what a request for the page gets, by its method.
func (p Page) For(method string) Page {
	switch {
	case method == http.MethodHead:
		p.Body = ""
	case method != http.MethodGet && p.Code != http.StatusNotFound:
		return Page{http.StatusMethodNotAllowed, "text/plain; charset=utf-8", "Method Not Allowed\n"}
	}
	return p
}

// servePage answers on a goroutine of its own.
func (c *conn) servePage(call *Call, method, target string) {
	call.Go(func() {
		call.page = new(c.Page(target).For(method))
		call.End(nil, nil)
	})
}

// beginPage writes a page's headers, and leaves its body to be sent like any reply.
func (c *conn) beginPage(call *Call) {
	c.header(":status", strconv.Itoa(call.page.Code))
	c.header("content-type", call.page.Type)
	c.writeBlock(call, false)
	call.unsent = []byte(call.page.Body)
	if !c.send(call) {
		c.unsent = append(c.unsent, call)
	}
}
