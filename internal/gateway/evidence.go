package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/trace"
	"quayside.example/ledgerwatch/replica"
)

// Evidence is one item in the body of /v1/evidence.
type Evidence struct {
	ID     string `json:"id"`
	Kind   string `json:"kind"` // fork, deviation, challenge or loss
	Server string `json:"server"`
	// Since is when this gateway first held it, by its own clock. Evidence itself has no time.
	Since time.Time `json:"since"`
}

// A Verdict is the body of /v1/evidence/{id}/verdict: what ledgerwatch-verify
// would say of the file, and of its answer if there is one.
type Verdict struct {
	Evidence
	Firm     string `json:"firm"`
	Finding  string `json:"finding"` // guilty, open, cleared or loss
	Text     string `json:"text"`
	Bytes    int    `json:"bytes"`
	Answered bool   `json:"answered"`
	Guilt    *Guilt `json:"guilt,omitempty"`
}

// Guilt tells the story of a proof.
type Guilt struct {
	Shard       charter.Shard `json:"shard"`
	Incarnation string        `json:"incarnation"`
	Position    uint64        `json:"position"`
	Before      []Entry       `json:"before,omitempty"` // what led up to a deviation
	Signed      string        `json:"signed"`
	Required    string        `json:"required"`
	Touched     *trace.Damage `json:"touched,omitempty"`
	Steps       []string      `json:"steps"` // that put it right
}

// An Entry is one position of a stream, in plain words.
type Entry struct {
	Position uint64 `json:"position"`
	Input    bool   `json:"input"`
	Text     string `json:"text"`
}

const (
	noEvidence = "no evidence has that id: GET /v1/evidence lists what there is"
	noAnswer   = "no challenge with that id has been answered: `ledgerwatch evidence retry` delivers one again"
)

func (g *Gateway) listed(files []client.Evidence) []Evidence {
	list := []Evidence{} // none is [], not null
	for _, e := range files {
		list = append(list, Evidence{ID: e.ID, Kind: e.Kind, Server: Label(g.charter(), e.Member), Since: e.Since})
	}
	return list
}

func serveFile(suffix string, find func(id string) []byte, otherwise string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		id := r.PathValue("id")
		file := find(id)
		if file == nil {
			fail(w, http.StatusNotFound, Absent, otherwise)
			return
		}
		w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", id+"."+suffix))
		front.Send(w, "application/octet-stream", file)
	}
}

func (g *Gateway) serveVerdict(w http.ResponseWriter, r *http.Request) {
	switch v, err := g.judge(r.PathValue("id")); {
	case err != nil:
		fail(w, http.StatusInternalServerError, Invalid, fmt.Sprintf("the file cannot be judged (%v): download it, and try ledgerwatch-verify", err))
	case v == nil:
		fail(w, http.StatusNotFound, Absent, noEvidence)
	default:
		front.SendJSON(w, http.StatusOK, v)
	}
}

// judge returns nil if there is no such file. It judges the very bytes that a
// download gives, with the verifier's own code.
func (g *Gateway) judge(id string) (*Verdict, error) {
	g.judging.Lock()
	defer g.judging.Unlock()
	file, answer := g.client.EvidenceFile(id), g.client.AnswerFile(id)
	if file == nil {
		return nil, nil
	}
	c := g.charter()
	judged, err := evidence.Judge(c, file, answer)
	if err != nil {
		return nil, err
	}
	server := c.Member(judged.Server)
	v := &Verdict{
		Evidence: Evidence{ID: id, Kind: judged.Kind.String(), Server: Label(c, server.ID), Since: g.client.HeldSince(id)}, Firm: c.FirmName(server.Firm),
		Finding: "cleared", Text: judged.Text, Bytes: len(file), Answered: answer != nil,
	}
	switch guilt := judged.Guilt; {
	case guilt != nil:
		v.Finding, v.Guilt = "guilty", &Guilt{
			Shard: guilt.Stream.Shard, Incarnation: guilt.Stream.Incarnation.String(), Position: guilt.Position,
			Before: leadUp(c, file, guilt.Position), Signed: guilt.Signed, Required: guilt.Required,
			Steps: trace.Steps(judged.Kind, server.Name),
		}
		v.Guilt.Touched, _ = trace.Touched(c, file) // there is none if the guilt is in an answer
	case judged.Open:
		v.Finding = "open"
	case judged.Kind == evidence.KindLoss:
		v.Finding = "loss"
	}
	return v, nil
}

const maxLeadUp = 4

// leadUp describes the entries just before a position, if the file is a segment.
// If a reply stands there, the arrival of its request is among them.
func leadUp(c *charter.Charter, file []byte, position uint64) (entries []Entry) {
	item, _ := evidence.Decode(c.Union(), file)
	segment, ok := item.(*evidence.Segment)
	if !ok {
		return nil
	}
	before := segment.Entries[:position-segment.First()]
	reply, _ := replica.ParseReply(segment.Entries[len(before)])
	for i, entry := range before {
		if i >= len(before)-maxLeadUp || reply != nil && brings(entry, &reply.Request) {
			entries = append(entries, Entry{segment.First() + uint64(i), replica.KindOf(entry).IsInput(), replica.Describe(c, segment.End.Stream.Shard, entry)})
		}
	}
	return entries[max(0, len(entries)-2*maxLeadUp):] // a request may have come many times
}

func brings(entry []byte, request *replica.Request) bool {
	if replica.KindOf(entry) != replica.KindRequests {
		return false
	}
	in, err := replica.ParseInput(entry)
	return err == nil && slices.ContainsFunc(in.Requests, func(q replica.Request) bool {
		return bytes.Equal(q.AppendBody(nil), request.AppendBody(nil))
	})
}
