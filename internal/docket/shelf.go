package docket

import "time"

// A Label names a file on a shelf, and says when it was first held.
type Label struct {
	Name  string
	Since time.Time
}

// answerSuffix follows a challenge's name in that of its answer.
const answerSuffix = "-answer"

// Unjudged names the file in which a client keeps the vouches and claims that it is still handing in. That is no evidence yet.
const Unjudged = "unjudged"

// A Shelf stores a Docket's files. It deals with its own failures.
type Shelf interface {
	List() ([]Label, error)
	Keep(l Label, file []byte)
	Load(name string) []byte // nil if there is none
	Drop(name string)
}

// Memory is the Shelf of a member that has no disk.
type Memory map[string][]byte

// List gives nothing, as nothing outlives a process.
func (Memory) List() ([]Label, error) { return nil, nil }

// Keep implements [Shelf].
func (m Memory) Keep(l Label, file []byte) { m[l.Name] = file }

// Load implements [Shelf].
func (m Memory) Load(name string) []byte { return m[name] }

// Drop implements [Shelf].
func (m Memory) Drop(name string) { delete(m, name) }
