package bank

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/internal/lab"
)

// A Kind says what keeps a payment's repeat from applying.
type Kind string

const (
	byRecord Kind = "record" // a transaction, which does nothing if its record exists
	byKey    Kind = "key"    // a transaction with an idempotency key
	plainPut Kind = "put"    // only the record, with an idempotency key
)

var kinds = []Kind{byRecord, byKey, plainPut}

// A Payment moves an amount between two accounts, and writes a record.
type Payment struct {
	Number           int
	Firm             string
	Kind             Kind
	From, To, Amount int
	Revision         uint64 // 0 until it has been answered
}

func (p *Payment) record() string { return fmt.Sprint("pay/", p.Number) }

func (p *Payment) moves() int {
	if p.Kind == plainPut {
		return 0
	}
	return p.Amount
}

// send makes one attempt, and notes its answer.
func (p *Payment) send(ctx context.Context, g lab.Gateway) error {
	revision, err := p.attempt(ctx, g)
	if err != nil {
		return fmt.Errorf("%+v: %w", *p, err)
	}
	if p.Revision = cmp.Or(p.Revision, revision); p.Revision != revision || revision == 0 {
		return fmt.Errorf("%+v is answered with the revision %d", *p, revision)
	}
	return nil
}

func (p *Payment) attempt(ctx context.Context, g lab.Gateway) (revision uint64, err error) {
	actions := fmt.Sprintf(`"then": [{"add": %q, "by": "-%d", "floor": "0"}, {"add": %q, "by": "%[2]d"}, {"put": %[4]q, "value": "paid"}]`,
		account(p.From), p.Amount, account(p.To), p.record())
	switch p.Kind {
	case plainPut:
		header, _, err := call(ctx, g, http.MethodPut, "/v1/kv/"+p.record(), "noted", p.record())
		if err != nil {
			return 0, err
		}
		return strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64)
	case byKey:
		a, err := transact(ctx, g, "{"+actions+"}", p.record())
		return a.Revision, err
	}
	a, err := transact(ctx, g, fmt.Sprintf(`{"if": [{"key": %q, "create_revision": "0"}], %s, "else": [{"get": %[1]q}]}`, p.record(), actions), "")
	if a.Branch == "else" && len(a.Results) == 1 {
		return a.Results[0].Revision, err
	}
	return a.Revision, err
}

type answer struct {
	Branch   string
	Revision uint64 `json:",string"`
	Results  []record
}

type record struct {
	Value    string
	Revision uint64 `json:"mod_revision,string"`
	Version  uint64 `json:",string"`
}

func transact(ctx context.Context, g lab.Gateway, txn, idempotencyKey string) (a answer, err error) {
	_, body, err := call(ctx, g, http.MethodPost, "/v1/txn", txn, idempotencyKey)
	if err == nil {
		err = json.Unmarshal(body, &a)
	}
	return a, err
}

// readAll reads some keys, in order.
func readAll(ctx context.Context, g lab.Gateway, keys []string) (found []record, err error) {
	const atOnce = 100
	for some := range slices.Chunk(keys, atOnce) {
		var a answer
		txn := `{"then": [{"get": "` + strings.Join(some, `"}, {"get": "`) + `"}]}`
		err := persist(ctx, func() (err error) {
			a, err = transact(ctx, g, txn, "")
			return err
		})
		if err != nil || len(a.Results) != len(some) {
			return nil, errors.Join(fmt.Errorf("cannot read %s and the keys after it", some[0]), err)
		}
		found = append(found, a.Results...)
	}
	return found, nil
}

// errNoAnswer marks a call that was refused, or whose outcome is unknown.
var errNoAnswer = errors.New("no answer")

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: repeatsAtOnce}}

func call(ctx context.Context, g lab.Gateway, method, path, body, idempotencyKey string) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+g.HTTP+path, strings.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	defer response.Body.Close()
	said, err := io.ReadAll(response.Body)
	switch code := response.StatusCode; {
	case err != nil:
		return nil, nil, fmt.Errorf("%w: %w", errNoAnswer, err)
	case code == http.StatusServiceUnavailable, code == http.StatusGatewayTimeout:
		return nil, nil, fmt.Errorf("%w: %s: %s", errNoAnswer, response.Status, said)
	case code != http.StatusOK:
		return nil, nil, fmt.Errorf("%s: %s", response.Status, said)
	}
	return response.Header, said, nil
}
