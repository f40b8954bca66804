package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"quayside.example/ledgerwatch/internal/lab"
)

const (
	opening = `{"then": [{"put": "acct/f2", "value": "500"}, {"put": "acct/f3", "value": "0"}]}`
	payment = `   {"if":   [{"key": "pay/17", "create_revision": "0"}],
    "then": [{"add": "acct/f2", "by": "-100", "floor": "0"}, {"add": "acct/f3", "by": "100"},
             {"put": "pay/17", "value": "f2 pays f3 100"}]}`
)

func (d *demo) pay(ctx context.Context) error {
	other := d.Manifest().Gateways[2]
	d.say("\n3. Firm f2 has 500, and pays f3 100. The debit, the credit and the record are one transaction:\n%s", payment)
	if _, err := transact(ctx, d.gateway, opening, "then"); err != nil {
		return err
	}
	receipt, err := transact(ctx, d.gateway, payment, "then")
	if err != nil {
		return err
	}
	if _, err := transact(ctx, other, payment, "else"); err != nil {
		return err
	}
	for account, balance := range map[string]string{"acct/f2": "400", "acct/f3": "100"} {
		d.values[account] = []byte(balance)
		if err := d.readBack(ctx, other, account); err != nil {
			return err
		}
	}
	d.say("   Sent again, through the gateway of %s, it finds its record and does nothing. The accounts hold 400 and 100.", other.Firm)
	file, err := d.save("payment", receipt)
	if err != nil {
		return err
	}
	return d.verify(ctx, lab.NoGuilt, "it was committed", file)
}

// transact returns the receipt of a transaction that must take a branch.
func transact(ctx context.Context, g lab.Gateway, txn, branch string) ([]byte, error) {
	var answer struct {
		Branch  string
		Receipt []byte
	}
	body, err := g.Call(ctx, http.MethodPost, "/v1/txn", []byte(txn))
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	if err == nil && answer.Branch != branch {
		err = fmt.Errorf("a transaction took the branch %q, and should have taken %q", answer.Branch, branch)
	}
	return answer.Receipt, err
}
