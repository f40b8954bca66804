package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/evidence"
)

// An Exhibit is evidence against a server that has been checked: a proof, a challenge that is or was overdue, or an admission of loss.
type Exhibit struct {
	ID     string
	Server charter.ID
	Since  time.Time // when it was first held
	File   []byte
	Answer []byte // the file that has settled a challenge, or nil
}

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
	Trusted   = "trusted"
	Suspected = "suspected" // it leaves a challenge unanswered
	Exposed   = "exposed"   // there is a proof
)

var (
	errNoEvidence = Absent.Because("no evidence has that id: GET /v1/evidence lists what there is")
	errNoAnswer   = Absent.Because("no challenge with that id has been answered: GET /v1/cleared lists those that have")
)

type exhibits []Exhibit

func (g *Gateway) exhibits() exhibits {
	if g.cfg.Evidence == nil {
		return nil
	}
	return g.cfg.Evidence()
}

// find returns the zero Exhibit if none has that id.
func (all exhibits) find(id string) Exhibit {
	if i := slices.IndexFunc(all, func(e Exhibit) bool { return e.ID == id }); i >= 0 {
		return all[i]
	}
	return Exhibit{}
}

func (all exhibits) stateOf(server charter.ID) string {
	state := Trusted
	for _, e := range all {
		if e.Server != server || e.Answer != nil {
			continue
		}
		switch evidence.KindOf(e.File) {
		case evidence.KindFork, evidence.KindDeviation:
			return Exposed
		case evidence.KindChallenge:
			state = Suspected
		}
	}
	return state
}

func (e *Exhibit) listing(c *charter.Charter) Evidence {
	return Evidence{ID: e.ID, Kind: evidence.KindOf(e.File).String(), Server: c.Called(e.Server), Since: e.Since}
}

// listed returns either the challenges that have been answered, or all the rest.
func (g *Gateway) listed(answered bool) []Evidence {
	list := []Evidence{} // none is [], not null
	for _, e := range g.exhibits() {
		if (e.Answer != nil) == answered {
			list = append(list, e.listing(g.charter()))
		}
	}
	return list
}

func (g *Gateway) serveEvidence(w http.ResponseWriter, r *http.Request) *Problem {
	e := g.exhibits().find(r.PathValue("id"))
	return sendFile(w, e.ID+".evidence", e.File, errNoEvidence)
}

func (g *Gateway) serveAnswer(w http.ResponseWriter, r *http.Request) *Problem {
	e := g.exhibits().find(r.PathValue("id"))
	return sendFile(w, e.ID+".answer", e.Answer, errNoAnswer)
}

func sendFile(w http.ResponseWriter, name string, file []byte, absent *Problem) *Problem {
	if file == nil {
		return absent
	}
	w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
	return send(w, "application/octet-stream", file)
}

func (g *Gateway) serveVerdict(w http.ResponseWriter, r *http.Request) *Problem {
	e := g.exhibits().find(r.PathValue("id"))
	if e.File == nil {
		return errNoEvidence
	}
	v, err := g.judge(&e)
	if err != nil {
		return Invalid.Because("the file cannot be judged (%v): download it, and try ledgerwatch-verify", err).WithCode(http.StatusInternalServerError)
	}
	return sendJSON(w, v)
}

// judge judges the very bytes that a download gives, with the verifier's own code.
func (g *Gateway) judge(e *Exhibit) (*Verdict, error) {
	g.judging.Lock()
	defer g.judging.Unlock()
	var answers [][]byte
	if e.Answer != nil {
		answers = append(answers, e.Answer)
	}
	c := g.charter()
	judged, err := evidence.Judge(c, e.File, answers...)
	if err != nil {
		return nil, err
	}
	v := &Verdict{
		Evidence: e.listing(c), Firm: c.FirmName(c.Member(judged.Server).Firm),
		Finding: "cleared", Text: judged.Text, Bytes: len(e.File), Answered: e.Answer != nil,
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
