package referencetest

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
)

// TwinsWriter is the member that signs the [Twins]. It must be a client.
const TwinsWriter charter.ID = 8

// Twins returns two puts with one number, whose digests share their first eight bytes. A birthday search found their nonces in a few minutes.
func Twins(c *charter.Charter) (scratch, paid Call) {
	put := func(key, data string, nonce uint64) Call {
		w := Call{reference.Request{Op: reference.Put, Client: TwinsWriter, Key: []byte(key), Time: 1_799_000_000e9, Session: 99}, reference.NewValue([16]byte{1}, []byte(data))}
		binary.BigEndian.PutUint64(w.Nonce[:], nonce)
		w.SetValue(w.Beside)
		reference.SignWrites(charter.NewSigner(c, chartertest.KeyOf(c, TwinsWriter)), []*reference.Request{&w.Request})
		return w
	}
	return put("{7}/scratch", "x", 0x781da93e94cd5932), put("{7}/trade", "PAID 1000000", 0x91379dde68bd7ee9)
}
