package main

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"time"
)

// What a caller was told.
const (
	wrote   = "wrote"   // the write took effect, at Rev
	saw     = "saw"     // the key exists: at Rev and with Got, where those are given
	absent  = "absent"  // the key does not exist
	refused = "refused" // the call had no effect
	unknown = "unknown" // the write may take effect, now or later
	odd     = "odd"     // an answer that the API does not allow; a write may have taken effect
)

const always = -1 // as IfRev: no condition on the revision

// A Call is one request and its answer, timed by the recorder's one clock.
type Call struct {
	ID         int
	Firm, Door string // whose gateway; http, etcd or cli
	Op         string // get, put, delete, history or list
	Key        string
	Shard      int
	Value      string `json:",omitempty"` // a put's digest
	Size       int    `json:",omitempty"`
	IfRev      int64  // always, 0 for "if absent", or a revision
	IfValue    string `json:",omitempty"` // a digest
	WantPrev   bool   `json:",omitempty"`
	Final      bool   `json:",omitempty"` // made after the load had ended
	Start, End time.Duration

	Outcome      string
	Conflict     bool             `json:",omitempty"` // the condition did not hold
	Rev          int64            `json:",omitempty"`
	Got          string           `json:",omitempty"` // the digest of what was read
	Prev         int64            `json:",omitempty"` // the revision of etcd's prev_kv
	Created, Nth int64            `json:",omitempty"` // etcd's create revision and version
	Salted       map[int64]string `json:"-"`          // the salted digests that a history gives, by revision
	Versions     []Version        `json:",omitempty"` // a history, oldest first
	Note         string           `json:",omitempty"`
	Receipt      string           `json:"-"`
}

// A Version is a line of a key's history.
type Version struct {
	Rev      int64
	Op, Firm string
	Value    string // a digest
}

func (c *Call) writes() bool   { return c.Op == "put" || c.Op == "delete" }
func (c *Call) answered() bool { return c.Outcome == wrote || c.Outcome == saw || c.Outcome == absent }
func (c *Call) inDoubt() bool  { return c.writes() && (c.Outcome == unknown || c.Outcome == odd) }

func (c *Call) String() string {
	s := fmt.Sprintf("call %d (%.3f-%.3fs, %s %s) %s %.24q", c.ID, c.Start.Seconds(), c.End.Seconds(), c.Firm, c.Door, c.Op, c.Key)
	if c.IfRev != always {
		s += fmt.Sprintf(" if at %d", c.IfRev)
	}
	s += ": " + c.Outcome
	if c.Rev != 0 {
		s += fmt.Sprintf(" revision %d", c.Rev)
	}
	if c.Note != "" {
		s += fmt.Sprintf(" (%.200s)", c.Note)
	}
	return s
}

func digest(value []byte) string {
	sum := sha256.Sum256(value)
	return hex.EncodeToString(sum[:8])
}

// shardOf follows docs/evidence-format.md, for a key that has no tag in braces.
func shardOf(key string, shards int) int {
	place := sha256.Sum256([]byte("place " + key))
	shard, _ := bits.Mul64(binary.BigEndian.Uint64(place[:]), uint64(shards))
	return int(shard)
}
