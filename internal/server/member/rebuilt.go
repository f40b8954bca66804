package member

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// RebuiltRow returns what [Restore] takes for a copy that was rebuilt from archives, up to a receipt.
// If that is of a union which this one succeeds, the copy is adopted.
func RebuiltRow(union *charter.Charter, c *store.Copy, last *epoch.Final) ([]byte, error) {
	saved := row{epoch: last.Epoch, provenEra: last.Epoch.Era}.encode()
	if !last.IsInherited(union) {
		return saved, nil
	}
	saved, _, err := Adopt(union, last.Epoch.Shard, c, saved, Vouched{})
	return saved, err
}
