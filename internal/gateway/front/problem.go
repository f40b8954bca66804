package front

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"net/http"
)

// An Outcome says how an operation ended, in the same word at both doors and in the metrics.
type Outcome string

// The outcomes. A write has taken effect after OK, and may have after Unknown.
const (
	OK        Outcome = "ok"
	Absent    Outcome = "absent"    // there is no such key, or no such file
	Conflict  Outcome = "conflict"  // the condition did not hold
	Short     Outcome = "short"     // an add could not be made, so its transaction did nothing
	Invalid   Outcome = "invalid"   // sending it again will not help
	Denied    Outcome = "denied"    // the charter's access rules forbid it
	Refused   Outcome = "refused"   // it had no effect, and may be sent again
	Unknown   Outcome = "unknown"   // the write may have taken effect, or may yet
	Compacted Outcome = "compacted" // the revision is too old to be read
)

// Outcomes returns them all.
func Outcomes() iter.Seq[Outcome] { return maps.Keys(usualCodes) }

var usualCodes = map[Outcome]int{
	OK: http.StatusOK, Short: http.StatusConflict,
	Absent: http.StatusNotFound, Conflict: http.StatusPreconditionFailed, Invalid: http.StatusBadRequest,
	Denied: http.StatusForbidden, Refused: http.StatusServiceUnavailable, Unknown: http.StatusGatewayTimeout, Compacted: http.StatusGone,
}

// A Problem is an outcome that is not OK, and the body of every HTTP error.
type Problem struct {
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"error"`
	code    int     // HTTP's, if it is not the outcome's usual one
}

// Because returns a problem with this outcome, and a reason that is formatted as by [fmt.Sprintf].
func (o Outcome) Because(format string, args ...any) *Problem {
	return &Problem{Outcome: o, Reason: fmt.Sprintf(format, args...)}
}

// WithCode returns the problem with another status code of HTTP's.
func (p *Problem) WithCode(code int) *Problem { return &Problem{p.Outcome, p.Reason, code} }

// Error returns the reason.
func (p *Problem) Error() string { return p.Reason }

// denialHeader repeats the body of a 403. nginx must judge whether another gateway may yet make the write, and drops the body of whatever it judges.
const denialHeader = "Ledgerwatch-Denial"

// SendProblem answers a request with a problem.
func SendProblem(w http.ResponseWriter, p *Problem) {
	if p.Outcome == Refused {
		w.Header().Set("Retry-After", "1")
	}
	code := cmp.Or(p.code, usualCodes[p.Outcome])
	if code == http.StatusForbidden {
		body, _ := json.Marshal(p) // two strings always can be
		w.Header().Set(denialHeader, string(body))
	}
	SendJSON(w, code, p)
}
