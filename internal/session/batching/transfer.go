// Package batching makes many payments in few transactions. It does no I/O.
//
// One payer's payments become one transaction, with a net add for each account and a record for each payment. If that cannot
// happen as a whole, it is split until each payment has an outcome of its own. The records make it safe to send any of them again, in any batch.
package batching

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"unicode/utf8"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// Limits on one call.
const (
	MaxTransfers = 1024
	MaxMemo      = 4 << 10
)

// A Transfer is one payment. Its keys and its memo are text, since its record is JSON.
type Transfer struct {
	// Record is the key that names the payment. It is made only while that is absent.
	Record   string
	From, To string
	Amount   int64 // above 0
	// Floor is the least that it may leave the payer, or [reference.NoFloor].
	Floor int64
	Memo  string
}

// Value returns what the payment's record holds.
func (t *Transfer) Value() []byte {
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	_ = e.Encode(struct { // it has only strings and a number
		From   string `json:"from"`
		To     string `json:"to"`
		Amount int64  `json:"amount,string"`
		Memo   string `json:"memo,omitempty"`
	}{t.From, t.To, t.Amount, t.Memo})
	return bytes.TrimSuffix(b.Bytes(), []byte("\n"))
}

// Check returns why none of some transfers can be sent, or nil. A fault of only some is their own outcome.
func Check(transfers []Transfer) error {
	if len(transfers) == 0 {
		return fmt.Errorf("%w: there are no transfers", session.ErrInvalid)
	} else if len(transfers) > MaxTransfers {
		return fmt.Errorf("%w: a call may have %d transfers", session.ErrTooLarge, MaxTransfers)
	}
	if all := faults(transfers); !slices.Contains(all, nil) {
		return all[0]
	}
	return nil
}

// faults returns why each transfer is invalid, or nil. Of two with one record both are, as nothing says which is meant.
func faults(transfers []Transfer) []error {
	all, numbers := make([]error, len(transfers)), make(map[string]int, len(transfers))
	for i := range transfers {
		t := &transfers[i]
		if fault := t.fault(); fault != "" {
			all[i] = fmt.Errorf("%w: transfer %d %s", session.ErrInvalid, i+1, fault)
		} else if earlier, isTaken := numbers[t.Record]; isTaken {
			all[i] = fmt.Errorf("%w: transfers %d and %d have the same record, %.100q", session.ErrInvalid, earlier+1, i+1, t.Record)
			all[earlier] = all[i]
		} else {
			numbers[t.Record] = i
		}
	}
	return all
}

func (t *Transfer) fault() string {
	for _, key := range [...]string{t.Record, t.From, t.To} {
		if key == "" || len(key) > reference.MaxKey || !utf8.ValidString(key) {
			return fmt.Sprintf("needs a record, a payer and a payee, each a key of 1 to %d bytes in UTF-8", reference.MaxKey)
		}
	}
	switch {
	case t.From == t.To || t.Record == t.From || t.Record == t.To:
		return "names one key twice"
	case t.Amount <= 0:
		return "needs an amount above 0"
	case len(t.Memo) > MaxMemo || !utf8.ValidString(t.Memo):
		return fmt.Sprintf("may have a memo of up to %d bytes in UTF-8", MaxMemo)
	}
	return ""
}

// ErrRecordHidden is the outcome of a transfer whose record exists, and may not be read. An earlier call may have made it.
var ErrRecordHidden = fmt.Errorf("%w (its record exists, so nothing was paid now, but this client may not read whether that is of this payment: do not send it again)", session.ErrStaysUnknown)

// doubtOf returns the outcome of a transfer that this copy of a call has not made, for a reason, though another copy or call may.
func doubtOf(reason error, doubt string) error {
	return fmt.Errorf("outcome unknown%.0w: this copy paid nothing (%s), but %s; send it again, or read its record", session.ErrUnknown, reason.Error(), doubt)
}

// A State is what became of a transfer.
type State uint8

// The states.
const (
	Failed   State = iota // see the outcome's Err. Only if that is an ErrUnknown may it have been made
	Paid                  // by this call
	Repeated              // it had been paid already: its record has the same payer, payee, amount and memo
	Taken                 // its record exists, and holds something else. Nothing was paid
	Short                 // one of its adds could not be made, so nothing was paid
)

func (s State) String() string { return [...]string{"failed", "paid", "repeated", "taken", "short"}[s] }

// An Outcome is that of one transfer.
type Outcome struct {
	State State
	// Revision is the record's, unless the transfer has Failed or is Short.
	Revision uint64
	// Err says why it has Failed or is Short.
	Err error

	transfer *Transfer
	made     *session.TxnResult
	found    *session.Result
}

// Receipt returns an evidence file that shows no other payment, or nil if there is no record. If this call has Paid, it shows
// the record and all that its transaction credited to the payee. Otherwise it is that of a get of the record.
func (o *Outcome) Receipt() []byte {
	switch {
	case o.made != nil:
		return o.made.PartialReceipt([]byte(o.transfer.Record), []byte(o.transfer.To))
	case o.found != nil:
		return o.found.Receipt()
	}
	return nil
}
