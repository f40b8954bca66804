package front

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// Account returns the share of a request's caller.
func Account(w http.ResponseWriter) *share.Conn { return w.(*exchange).account }

// SendLine adds a line of JSON to an answer that has no set end, and waits until the caller has had room for it.
// No clock ends such an answer, but a caller that stalls may lose its connection to another that lacks room.
func SendLine(w http.ResponseWriter, value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	e := w.(*exchange)
	if len(line) > smallReply {
		release, hasRoom := e.account.Hold(len(line))
		if !hasRoom {
			return ErrCrowded
		}
		defer release()
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx would gather the lines
	control := http.NewResponseController(e.ResponseWriter)
	e.awaitCaller(func() {
		_ = control.SetWriteDeadline(time.Time{}) // it fails only if the write will
		_, err = w.Write(append(line, '\n'))
		err = errors.Join(err, control.Flush())
	})
	return err
}
