package trace

import (
	"fmt"

	"quayside.example/ledgerwatch/evidence"
)

// Steps returns what the firms should do about a proof against a server. Commands are in backquotes.
func Steps(kind evidence.Kind, server string) []string {
	doubt := "No replica acted on the false entry, and no client accepted it from one firm. If two firms signed it, " +
		"check each key above with `ledgerwatch history KEY`, and tell its clients."
	if kind == evidence.KindFork {
		doubt = "Any read of this shard that was not confirmed before the proof may have been stale. Read again what decisions were taken on."
	}
	return []string{
		"Save the proof with `ledgerwatch evidence get ID`, and hand it to every firm.",
		"Wait until `ledgerwatch status` shows no shard waiting, recovering or moving, and then look at the discarded writes again. " +
			"A replica lists its branch only when it gives that up.",
		"Tell the writer of each discarded write. It compares the key's history with its own books, and if the write is still wanted makes it again, " +
			"with `ledgerwatch put` or `delete` and the condition shown. Only the value's digest was kept.",
		doubt,
		fmt.Sprintf("Its seats move by themselves. To remove it for good: `ledgerwatch charter amend FILE evict-server %s`.", server),
	}
}
