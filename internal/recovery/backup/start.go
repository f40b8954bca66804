package backup

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// revisionsLead is more than an entry's revisions can lie above its time.
const revisionsLead = 100 * time.Millisecond

// sleepsFor is the most by which the clock of an idle shard is behind the union's time.
const sleepsFor = time.Minute

// startAbove has a successor's time start above the revisions on every copy, and those that were given out after it,
// of which its new councillors know nothing. Those may be ahead of every wall clock.
// The start is a change of its own, so that the firms see it before they sign.
func (p *Plan) startAbove(manifests []*Manifest, successor *charter.Charter) error {
	if successor.AwaitsUpgrade() { // its switch to later rules will read the shards' clocks
		return nil
	}
	start := successor.StartOfTime()
	now, err := time.Parse(time.RFC3339, p.Amendment.Succession.Time)
	if err != nil {
		return err
	}
	for _, m := range manifests {
		clock := m.clock()
		if clock == 0 && p.Needed[m] != nil && p.Predecessor.AwaitsUpgrade() {
			return fmt.Errorf("the copy of %.64q does not say how far its revisions have got: found the successor first, and then amend its rules", m.Server)
		}
		if highest := m.reached(now); clock != 0 && highest.After(start) {
			start, p.Ahead = highest, m
		}
	}
	if p.Ahead == nil {
		return nil
	}
	term := start.UTC().Add(time.Second).Format(time.RFC3339)
	p.Amendment.Changes = append(slices.Clip(p.Amendment.Changes), charter.Change{Kind: charter.SetTerm, Name: "start", Term: term})
	if _, err := p.Predecessor.Preview(p.Amendment); err != nil {
		return fmt.Errorf("the copy of %.64q says that its revisions have reached %s, so leave it out: %w", p.Ahead.Server, term, err)
	}
	return nil
}

// reached returns a time above every revision that the copy's union can have given by now, unless its time has jumped since the copy was made.
// If that time was ahead of the copy's wall clock, it has stayed as far ahead.
func (m *Manifest) reached(now time.Time) time.Time {
	highest := min(m.clock(), reference.EndOfTime).Wall().Add(revisionsLead)
	if lead := max(m.Lead, m.lead()); lead > time.Second && now.Add(lead+sleepsFor).After(highest) {
		return now.Add(lead + sleepsFor)
	}
	return highest
}

// lead returns by how much the union's time was at least ahead of the copy's own. That is the time of its stalest shard,
// but for those that it may be behind in. It serves for a copy with no Lead, and is too small if the server ran on after its union.
func (m *Manifest) lead() time.Duration {
	var current, all []reference.Time
	for s, remains := range m.Shards {
		if remains.Clock == 0 {
			continue
		}
		all = append(all, remains.Clock)
		if !slices.Contains(m.Unreceipted, s) {
			current = append(current, remains.Clock)
		}
	}
	if len(current) == 0 {
		current = all
	}
	if len(current) == 0 || m.Time.IsZero() {
		return 0
	}
	return min(slices.Min(current), reference.EndOfTime).Wall().Sub(m.Time)
}

// clock returns the highest of the copy's shards' clocks, or 0 if the manifest has none.
func (m *Manifest) clock() (highest reference.Time) {
	for _, remains := range m.Shards {
		highest = max(highest, remains.Clock)
	}
	return highest
}
