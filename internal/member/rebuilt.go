package member

import "quayside.example/ledgerwatch/epoch"

// RebuiltRow returns what [Restore] takes for a copy that was rebuilt from archives, up to a receipt of that epoch.
func RebuiltRow(e *epoch.Certified) []byte { return row{epoch: e, provenEra: e.Era}.encode() }
