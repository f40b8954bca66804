package client

import (
	"bytes"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A client shows a record only once the union's time has passed its revision. So that it can serve gets after a restart
// with too few councillors, its dir keeps a time that had passed: that number, and a hash that binds it to the union and the start of its time.
const earliestName = "earliest"

// keepEarliestEvery is how much of that a crash may lose. Gets of newer records then wait for the councillors.
const keepEarliestEvery = 10 * time.Second

func (d *dir) encodeEarliest(t reference.Time) []byte {
	union, number := d.charter.Union(), wire.AppendUint(nil, t)
	sum := wire.Sum(append(wire.AppendUint(union[:], reference.TimeOf(d.charter.StartOfTime())), number...))
	return append(number, sum[:]...)
}

// takeEarliest passes over a file that is damaged or is of another time, since the councillors can tell it all again.
func (d *dir) takeEarliest(file []byte) error {
	if t := reference.Time(wire.NewReader(file).Uint()); bytes.Equal(file, d.encodeEarliest(t)) && !d.charter.AwaitsUpgrade() {
		d.earliest = t
	}
	return nil
}

// saveEarliest writes a time that is over some interval later than the last.
func (d *dir) saveEarliest(t reference.Time, interval time.Duration) error {
	if t <= d.earliest+reference.Time(interval) {
		return nil
	}
	if err := durable.WriteFile(filepath.Join(d.path, earliestName), d.encodeEarliest(t), 0o600); err != nil {
		return err
	}
	d.earliest = t
	return nil
}
