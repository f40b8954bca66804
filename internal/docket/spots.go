package docket

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
)

// SpotBytes is the data that a server sends, or a client gets, for each spot check that it asks for. The reference
// takes a checkpoint once a replay needs 2.5 MiB, so each kind adds about 2% of that data at most, whatever the load.
const SpotBytes = 128 << 20

// OutsideWitnesses returns the servers that could make a spot check of a receipt.
func (d *Docket) OutsideWitnesses(receipt *epoch.Vouches) []charter.ID {
	union, shard := d.cfg.Checker.Charter(), receipt[0].Shard
	return slices.DeleteFunc(slices.Clone(union.Candidates(shard)), func(id charter.ID) bool {
		hasSigned := slices.ContainsFunc(receipt[:], func(v epoch.SignedVouch) bool { return v.By.Seal.Server == id })
		return hasSigned || d.IsExposed(id) || !MaySee(union, id, shard)
	})
}
