package client

import (
	"context"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// saltWords has what firms have given as the salts of a key's versions, by revision. No hash covers a salt once its value has expired.
//
// Attack: a server gives a false salt, so that the verifier says of a true copy that it was never put.
// Defence: a history has a salt only if two firms have given it. Without one, the verifier says that it cannot compare.
type saltWords map[uint64][]saltWord

type saltWord struct {
	firm charter.Firm
	salt evidence.Salt
}

// add keeps only a firm's first word on a revision.
func (w saltWords) add(revision uint64, firm charter.Firm, salt evidence.Salt) {
	if !w.has(revision, firm) {
		w[revision] = append(w[revision], saltWord{firm, salt})
	}
}

func (w saltWords) has(revision uint64, firm charter.Firm) bool {
	return slices.ContainsFunc(w[revision], func(word saltWord) bool { return word.firm == firm })
}

func (w saltWords) agreed(revision uint64) (_ evidence.Salt, ok bool) {
	words := w[revision]
	for i, word := range words {
		if slices.ContainsFunc(words[:i], func(other saltWord) bool { return other.salt == word.salt }) {
			return word.salt, true
		}
	}
	return evidence.Salt{}, false
}

// saltSilences is how often a server may leave an ask for salts unanswered before the history goes without its word.
const saltSilences = 2

// agreeOnSalts asks the holders of some consecutive versions in turn, until two firms agree on each salt or all have given what they have.
func (c *Client) agreeOnSalts(ctx context.Context, versions []*reference.Version, told saltWords) (map[uint64]evidence.Salt, error) {
	salts := map[uint64]evidence.Salt{}
	if len(versions) == 0 {
		return salts, nil
	}
	turns := c.holders(c.Charter().ShardOf(versions[0].Write.Key))
	for range saltSilences {
		var silent []charter.ID
		for _, server := range turns {
			hasAnswered, err := c.askSalts(ctx, server, versions, told)
			if err != nil {
				return nil, err
			} else if !hasAnswered {
				silent = append(silent, server)
			}
		}
		turns = silent
	}
	for _, v := range versions {
		if salt, ok := told.agreed(v.Revision); ok {
			salts[v.Revision] = salt
		}
	}
	return salts, nil
}

// askSalts gets a server's word on the salts that are still in doubt. It stops when the server gives less than it could.
func (c *Client) askSalts(ctx context.Context, server charter.ID, versions []*reference.Version, told saltWords) (hasAnswered bool, _ error) {
	firm := c.Charter().Member(server).Firm
	needsWord := func(v *reference.Version) bool {
		_, isAgreed := told.agreed(v.Revision)
		return v.Write.Op == Put && !isAgreed && !told.has(v.Revision, firm)
	}
	for {
		first := slices.IndexFunc(versions, needsWord)
		if first < 0 {
			return true, nil
		}
		versions = versions[first:]
		ask := frame.HistoryAsk{Key: versions[0].Write.Key, From: versions[0].Link(), Limit: min(len(versions), frame.MaxVersions)}
		answer, err := c.askHistory(ctx, server, ask)
		if answer == nil {
			return false, err
		}
		if found := follow(&ask, answer.Versions, told, firm); len(found) < ask.Limit {
			return true, nil
		}
	}
}
