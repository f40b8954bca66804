package comparing

import (
	"slices"

	"quayside.example/ledgerwatch/internal/session"
)

// If a transaction's lowest key is a sum of issues, a gateway of ead48d02 may have left each branch's memo with another key: see [session.Txn.BranchHomes].
// So a judge looks at all of those first. Its own tries have one home for both branches, or two copies that race could take one each.

// findHome gives the first of some homes that has the idempotency key, or nil. From rules 6 on a later one may have it too, as a key that was written.
func (j *judge) findHome(homes [][]byte, next func(found []byte)) {
	if len(homes) == 0 {
		next(nil)
		return
	}
	home := homes[0]
	j.moveTo(home)
	look := lookAt(home, j.txn)
	look.If = slices.Insert(look.If, 0, always(home)) // so that it names no keeper by an add, which would meet the memo of a written key
	j.look(session.FiledAt(home, j.withKeepers(look)), j.deadline, func(isFound bool, err error) {
		switch {
		case err != nil:
			j.done(nil, err)
		case isFound:
			next(home)
		case !j.meetsAll && j.mayHaveLostMemo(): // the look has brought news of a restore
			j.findHome(homes, next)
		default:
			j.findHome(homes[1:], next)
		}
	})
}

func (j *judge) moveTo(home []byte) { j.txn, j.lowest = session.FiledAt(home, j.txn), home }

// forbiddenAtHome returns the forbidden actions, unless they would take a try away from the home at which a memo has been found.
func (j *judge) forbiddenAtHome() []session.Action {
	if slices.ContainsFunc(j.forbidden, func(a session.Action) bool { return !session.MayName(j.lowest, a.Key) }) {
		return nil
	}
	return j.forbidden
}
