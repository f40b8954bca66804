package server

import "quayside.example/ledgerwatch/charter"

func noteKey(s charter.Shard, name ...byte) []byte {
	return append(numbered(rowNote, uint32(s)), name...)
}

func (h host) KeepNote(s charter.Shard, name, note []byte) {
	h.n.rows.disk.Set(noteKey(s, name...), note)
}

func (h host) Note(s charter.Shard, name []byte) []byte {
	note, err := h.n.rows.disk.Get(noteKey(s, name...))
	_ = h.n.batcher.fail(err) // nothing that the member then says is sealed
	return note
}

func (h host) DropNotes(s charter.Shard, kind byte) {
	h.n.rows.disk.DeleteRange(noteKey(s, kind), noteKey(s, kind+1))
}
