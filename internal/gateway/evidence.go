package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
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

// Guilt tells the story of a proof. Its fields are as in [evidence.Guilt].
type Guilt struct {
	Shard       charter.Shard `json:"shard"`
	Incarnation string        `json:"incarnation"`
	Position    uint64        `json:"position"`
	Where       string        `json:"where"`
	After       string        `json:"after,omitempty"`
	Signed      string        `json:"signed"`
	Required    string        `json:"required"`
}

// The states of a server, by the evidence against it.
const (
	Trusted   = string(client.Trusted)
	Suspected = string(client.Suspected)
	Exposed   = string(client.Exposed)
)

var (
	errNoEvidence = Absent.Because("no evidence has that id: GET /v1/evidence lists what there is")
	errNoAnswer   = Absent.Because("no challenge with that id has been answered: GET /v1/cleared lists those that have")
)

// A clerk deals with the union's papers: the evidence that the gateway holds, and the amendments that it is given (charter.go).
type clerk struct {
	client  *client.Client
	timeout time.Duration
	judging sync.Mutex // checking evidence or a charter can take a core and megabytes
}

func describeEvidence(c *charter.Charter, e client.Evidence) Evidence {
	return Evidence{ID: e.ID, Kind: e.Kind, Server: c.Called(e.Member), Since: e.Since}
}

// listed returns either the challenges that have been answered, or all the rest.
func (k *clerk) listed(answered bool) []Evidence {
	held := k.client.Evidence
	if answered {
		held = k.client.Cleared
	}
	list := []Evidence{} // none is [], not null
	for _, e := range held() {
		list = append(list, describeEvidence(k.client.Charter(), e))
	}
	return list
}

func (k *clerk) serveEvidence(w http.ResponseWriter, r *http.Request) *Problem {
	id := r.PathValue("id")
	return sendFile(w, id+".evidence", k.client.EvidenceFile(id), errNoEvidence)
}

func (k *clerk) serveAnswer(w http.ResponseWriter, r *http.Request) *Problem {
	id := r.PathValue("id")
	return sendFile(w, id+".answer", k.client.AnswerFile(id), errNoAnswer)
}

func sendFile(w http.ResponseWriter, name string, file []byte, absent *Problem) *Problem {
	if file == nil {
		return absent
	}
	w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
	return send(w, "application/octet-stream", file)
}

func (k *clerk) serveVerdict(w http.ResponseWriter, r *http.Request) *Problem {
	held := append(k.client.Evidence(), k.client.Cleared()...)
	i := slices.IndexFunc(held, func(e client.Evidence) bool { return e.ID == r.PathValue("id") })
	if i < 0 {
		return errNoEvidence
	}
	v, err := k.judge(held[i])
	if err != nil {
		return Invalid.Because("the file cannot be judged (%v): download it, and try ledgerwatch-verify", err).WithCode(http.StatusInternalServerError)
	}
	return sendJSON(w, v)
}

// judge judges the very bytes that a download gives, with the verifier's own code.
func (k *clerk) judge(e client.Evidence) (*Verdict, error) {
	k.judging.Lock()
	defer k.judging.Unlock()
	file, answer := k.client.EvidenceFile(e.ID), k.client.AnswerFile(e.ID)
	var answers [][]byte
	if answer != nil {
		answers = append(answers, answer)
	}
	c := k.client.Charter()
	judged, err := evidence.Judge(c, file, answers...)
	if err != nil {
		return nil, err
	}
	v := &Verdict{
		Evidence: describeEvidence(c, e), Firm: c.FirmName(c.Member(judged.Server).Firm),
		Finding: "cleared", Text: judged.Text, Bytes: len(file), Answered: answer != nil,
	}
	switch guilt := judged.Guilt; {
	case guilt != nil:
		v.Finding, v.Guilt = "guilty", &Guilt{guilt.Shard, guilt.Incarnation.String(), guilt.Position, guilt.Where, guilt.After, guilt.Signed, guilt.Required}
	case judged.Open:
		v.Finding = "open"
	case judged.Kind == evidence.KindLoss:
		v.Finding = "loss"
	}
	return v, nil
}
