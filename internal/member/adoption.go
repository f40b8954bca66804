package member

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
)

// Withdraw takes a copy out of a successor union that the firms have abandoned, and returns the row that [Adopt] can take into another.
func Withdraw(s charter.Shard, saved []byte) ([]byte, error) {
	w, err := decodeRow(s, saved)
	if err != nil {
		return nil, err
	}
	if w.epoch.Number > 0 {
		return nil, errors.New("this data directory has served another successor union: check --data and --charter")
	}
	w.provenEra = min(w.provenEra, w.epoch.Era-1) // another amendment may now have that number
	return w.encode(), nil
}
