package export

import "quayside.example/ledgerwatch/evidence"

// MaxPage bounds the encoding of a page.
const MaxPage = 16 << 20

type (
	// A Page is what an export has of one shard, from some position on.
	Page = evidence.Page
	// A Claim is one of the two by which a page counts.
	Claim = evidence.BackedClaim
)
