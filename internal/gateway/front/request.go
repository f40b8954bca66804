package front

import (
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/reference"
)

// Whatever could change the meaning of a request is honoured or refused, and never ignored. That goes
// for a header or parameter that is there but empty, too: it is what a script sends when a variable is unset.

var (
	errNoBody    = Invalid.Because("the request has no body, nor a Content-Length: send the value, or Content-Length: 0 for an empty one").WithCode(http.StatusLengthRequired)
	errPart      = Invalid.Because("a value is written whole: send all of it, with no Content-Range")
	errForm      = Invalid.Because("a multipart body would be stored with its envelope: send the bytes alone, as curl's --data-binary @FILE does").WithCode(http.StatusUnsupportedMediaType)
	errStrayBody = Invalid.Because("only a PUT takes a body: give a condition in If-Match, and write a value with PUT")
	errCondition = Invalid.Because(`the condition is not understood: send either If-Match with one revision, like "17", or If-None-Match: * for a key that must be absent`)
)

// plainEncodings are the values of each header that say that a body is as it seems.
var plainEncodings = map[string][]string{
	"Content-Encoding":          {"identity"},
	"Content-Transfer-Encoding": {"binary", "8bit", "7bit"},
}

// ReadBody returns the body of a request that [Doors.Serve] has passed on, if its headers say that it is whole and plain.
// It returns tooLarge for one of more than limit bytes.
func ReadBody(w http.ResponseWriter, r *http.Request, limit int, tooLarge *Problem) ([]byte, *Problem) {
	for name, plain := range plainEncodings {
		for _, value := range r.Header[name] {
			if !slices.Contains(plain, strings.ToLower(value)) {
				w.Header().Set("Accept-Encoding", "identity")
				return nil, Invalid.Because("a body is taken byte for byte, and %s %.40q is not undone: send it plain, or leave the header out to store it as it is", name, value).
					WithCode(http.StatusUnsupportedMediaType)
			}
		}
	}
	switch {
	case r.Header["Content-Range"] != nil:
		return nil, errPart
	case strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "multipart/"):
		return nil, errForm
	case r.ContentLength == 0 && r.Header["Content-Length"] == nil:
		return nil, errNoBody
	case r.ContentLength > int64(limit):
		return nil, tooLarge
	}
	var body []byte
	var err error
	e := w.(*exchange)
	e.awaitCaller(func() {
		if isSmall := 0 <= r.ContentLength && r.ContentLength <= smallReply; isSmall {
			body = make([]byte, r.ContentLength)
			_, err = io.ReadFull(e, body)
		} else { // it grows only as its bytes come
			body, err = io.ReadAll(io.LimitReader(e, int64(limit)+1))
		}
	})
	switch {
	case errors.Is(err, ErrCrowded):
		return nil, ErrCrowded
	case err != nil:
		return nil, Invalid.Because("the body did not arrive whole (%v): nothing was written", err)
	case len(body) > limit:
		return nil, tooLarge
	}
	return body, nil
}

// streamedHeader is how a proxy says that a body came to it with no length.
const streamedHeader = "Ledgerwatch-Streamed"

// SeemsUnset reports whether a body is what curl sends for an unset variable or a pipe that has failed: nothing, or only the
// end of a line, that is streamed, or is called a form or JSON.
func SeemsUnset(r *http.Request, body []byte) bool {
	if len(body) > 0 && string(body) != "\n" && string(body) != "\r\n" {
		return false
	}
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // one that cannot be read is neither
	isStreamed := r.ContentLength < 0 || r.Header[streamedHeader] != nil
	return isStreamed || kind == "application/x-www-form-urlencoded" || kind == "application/json"
}

// Query returns a request's parameters. Each must be one of those named, given once, and not empty.
// A name that ends in "=" may be empty.
func Query(r *http.Request, names ...string) (url.Values, *Problem) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, Invalid.Because("the query cannot be read (%.200v): percent-encode its values", err)
	}
	// What follows a question mark may have been meant as part of a key.
	stray := len(query) == 0 && (r.URL.ForceQuery || r.URL.RawQuery != "")
	for name, values := range query {
		switch mayBeEmpty := slices.Contains(names, name+"="); {
		case !slices.Contains(names, name) && !mayBeEmpty || strings.HasSuffix(name, "="):
			stray = true
		case len(values) > 1:
			return nil, Invalid.Because("the query has %s more than once: give one", name)
		case values[0] == "" && !mayBeEmpty:
			return nil, Invalid.Because("the query's %s is empty: give it a value, or leave it out", name)
		}
	}
	switch {
	case !stray:
		return query, nil
	case len(names) == 0:
		return nil, Invalid.Because("that path takes no query: write a question mark in a key as %%3F")
	}
	return nil, Invalid.Because("that path's query takes only %s: write a question mark in a key as %%3F", strings.ReplaceAll(strings.Join(names, ", "), "=", ""))
}

// ETag returns the entity tag of a revision.
func ETag(revision uint64) string { return `"` + strconv.FormatUint(revision, 10) + `"` }

// ParseETag returns the revision in an entity tag. The quotes are optional.
func ParseETag(tag string) (revision uint64, ok bool) {
	revision, err := strconv.ParseUint(strings.Trim(tag, `"`), 10, 64)
	return revision, err == nil && !reference.IsUntouched(revision) // no revision is that high, and to a shard it is another condition
}

// unhonoured are headers by which a caller would make a write conditional, or make it another write.
var unhonoured = []string{"If-Unmodified-Since", "If-Modified-Since", "If-Range", "If", "Range", "X-Http-Method-Override", "X-Http-Method", "X-Method-Override"}

// Condition returns the revision, 0 for absence, at which a request wants its key to be. It refuses whatever else
// a caller may have meant as a condition, since one that is ignored overwrites a record.
// The query may have only the parameters that are named.
func Condition(r *http.Request, parameters ...string) (revision uint64, has bool, problem *Problem) {
	if _, problem := Query(r, parameters...); problem != nil {
		return 0, false, problem
	}
	if r.Method != http.MethodPut && hasBody(r) {
		return 0, false, errStrayBody
	}
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	for _, name := range unhonoured {
		if !reads && r.Header[name] != nil {
			return 0, false, Invalid.Because("a write cannot have the header %s: use PUT or DELETE, with If-Match or If-None-Match for a condition", name)
		}
	}
	match, noneMatch := r.Header["If-Match"], r.Header["If-None-Match"]
	// On a read If-None-Match with a tag only offers to save bytes, and the offer is declined.
	if reads && !slices.Contains(noneMatch, "*") && !slices.Contains(noneMatch, "") {
		noneMatch = nil
	}
	switch {
	case len(match)+len(noneMatch) == 0:
		return 0, false, nil
	case len(match)+len(noneMatch) > 1:
	case len(match) == 1:
		revision, has = ParseETag(match[0])
	default:
		has = noneMatch[0] == "*"
	}
	if !has {
		return 0, false, errCondition
	}
	return revision, true, nil
}

// PlainPost refuses a POST that has a query or a header which would be ignored.
func PlainPost(r *http.Request, parameters ...string) *Problem {
	for _, name := range append([]string{"If-Match", "If-None-Match"}, unhonoured...) {
		if r.Header[name] != nil {
			return Invalid.Because("that path does not take the header %s: all that a request asks is in its body", name)
		}
	}
	_, problem := Query(r, parameters...)
	return problem
}

// hasBody has to read, as a body of unknown length may be empty.
func hasBody(r *http.Request) bool {
	if r.ContentLength >= 0 {
		return r.ContentLength > 0
	}
	_, err := io.ReadFull(r.Body, make([]byte, 1))
	return !errors.Is(err, io.EOF)
}

// Wish reads the values of a header by which a caller asks for something. They must all be "true", or all "false".
func Wish(values []string) (wanted, understood bool) {
	wanted = slices.Contains(values, "true")
	text := strconv.FormatBool(wanted)
	return wanted, !slices.ContainsFunc(values, func(value string) bool { return value != text })
}
