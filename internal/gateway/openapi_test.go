package gateway_test

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
)

// described is the OpenAPI file, made strict: it lets callers expect new fields,
// but the gateway may send none that it lacks.
var described = sync.OnceValue(func() *openapi3.T {
	spec := must(openapi3.NewLoader().LoadFromFile("openapi.yaml"))
	for _, schema := range spec.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	return spec
})

// pathOf returns the file's name for a path, or "".
func pathOf(request *http.Request) (found string) {
	for _, prefix := range []string{gateway.KeyPath, gateway.HistoryPath, gateway.ReceiptsPath} {
		if strings.HasPrefix(request.URL.Path, prefix) {
			return prefix + "{key}"
		}
	}
	for path := range described().Paths.Map() {
		if slices.EqualFunc(strings.Split(path, "/"), strings.Split(request.URL.EscapedPath(), "/"), func(part, given string) bool {
			return part == given || strings.HasPrefix(part, "{")
		}) {
			found = path
		}
	}
	return found
}

// conform holds a response against the file. Every response in these tests goes through it.
func (d door) conform(request *http.Request, got response) {
	d.Helper()
	item := described().Paths.Value(pathOf(request))
	if request.Method == http.MethodHead || request.Host != "" && got.code == http.StatusForbidden {
		return
	}
	if item == nil || item.GetOperation(request.Method) == nil {
		if !strings.Contains(got.body, "doubled slash") && got.code != http.StatusNotFound && got.code != http.StatusMethodNotAllowed {
			d.Errorf("openapi.yaml lacks %s %.60s, which gave %d", request.Method, request.URL.Path, got.code)
		}
		return
	}
	isJudgedWrite := strings.HasPrefix(request.URL.Path, gateway.KeyPath) && (got.code == http.StatusPreconditionFailed || got.code == http.StatusOK && request.Method != http.MethodGet)
	if isJudgedWrite && got.header.Get(gateway.ReceiptHeader) == "" && request.Header.Get(gateway.ReceiptHeader) != "false" {
		d.Errorf("%s %.60s gave a %d with no receipt", request.Method, request.URL.Path, got.code)
	}
	route := &routers.Route{Spec: described(), PathItem: item, Method: request.Method, Operation: item.GetOperation(request.Method)}
	if err := openapi3filter.ValidateResponse(d.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
		Status:                 got.code, Header: got.header, Body: io.NopCloser(strings.NewReader(got.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}); err != nil {
		d.Errorf("%s %.60s gave a %d that openapi.yaml does not describe: %.500v", request.Method, request.URL.Path, got.code, err)
	}
}

func TestTheOpenAPIFileDescribesEveryRoute(t *testing.T) {
	t.Parallel()
	cfg := silentUnion(t).config(t, "c1")
	cfg.Timeout = 100 * time.Millisecond // no server runs
	d := door{t, open(t, cfg)}
	spec := must(openapi3.NewLoader().LoadFromData([]byte(d.want(200, "GET", "/v1/openapi.yaml", "").body)))
	if err := spec.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var listed []string
	for path, item := range spec.Paths.Map() {
		for method := range item.Operations() {
			listed = append(listed, method+" "+cmp.Or(map[string]string{"/": "/{$}"}[path], path))
		}
	}
	served := append(d.Routes(), "GET /v1/kv/{key}", "PUT /v1/kv/{key}", "DELETE /v1/kv/{key}", "GET /v1/history/{key}", "GET /v1/receipts/{key}")
	slices.Sort(listed)
	if slices.Sort(served); !slices.Equal(listed, served) {
		t.Errorf("openapi.yaml has\n%q\nand the gateway serves\n%q", listed, served)
	}
	for _, route := range d.Routes() {
		method, path, _ := strings.Cut(route, " ")
		d.send(method, strings.NewReplacer("{$}", "", "{id}", "none", "{file}", "main.js").Replace(path), nil)
	}
}

// W3500. A client that is generated from the file refuses a status with a cause that it lacks.
func TestEveryCauseOfAStoppageIsDescribed(t *testing.T) {
	listed := described().Components.Schemas["Stoppage"].Value.Properties["cause"].Value.Enum
	if !slices.EqualFunc(listed, gateway.Causes, func(a any, b client.Cause) bool { return a == string(b) }) {
		t.Errorf("openapi.yaml has the causes %q, and the gateway gives %q", listed, gateway.Causes)
	}
}
