package trail_test

import (
	"cmp"
	"context"
	"testing"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/trail"
	"quayside.example/ledgerwatch/reference"
)

// A history has a version at each multiple of its step, up to its newest. A search's time runs out after three pages.
type history struct {
	newest, step uint64
	pages        int
	timeOut      func()
}

func (h *history) History(ctx context.Context, _ []byte, o client.HistoryOptions) (*evidence.History, error) {
	if h.pages++; h.pages > 3 {
		h.timeOut()
		return nil, ctx.Err()
	}
	page := new(evidence.History)
	for at := cmp.Or(o.From.Revision, h.newest); at > 0 && len(page.Versions) < evidence.MaxPage; at -= h.step {
		page.Versions = append(page.Versions, &reference.Version{Revision: at, OfKey: reference.Link{Revision: at - h.step}, Write: reference.Request{Op: reference.Put}})
	}
	return page, nil
}

// search calls until that gets no further, while the key gets so many versions between calls.
func (h *history) search(t *testing.T, r *trail.Reader, growth uint64) *trail.Trail {
	for range 20 {
		ctx, cancel := context.WithCancel(t.Context())
		h.pages, h.timeOut, h.newest = 0, cancel, h.newest+growth*h.step
		read, mayGoOn, err := r.Read(ctx, h, []byte("account"), 1)
		if cancel(); err != nil {
			t.Fatal(err)
		} else if !mayGoOn {
			return read
		}
	}
	t.Fatal("the search does not end")
	return nil
}

// W2029
func TestAHistoryOfAnyLengthIsReadInTurns(t *testing.T) {
	var r trail.Reader
	h := &history{newest: 2 * 9 * evidence.MaxPage, step: 2}
	if read := h.search(t, &r, 300); read.Unread() != 0 || !read.Has(2) || !read.Has(h.newest) || read.Has(3) {
		t.Errorf("the trail ends at %d, or has the wrong revisions", read.Unread())
	}
	if h.search(t, &r, 300); h.pages != 1 {
		t.Errorf("the next search read %d pages", h.pages)
	}
	h.newest += 2 * 6 * evidence.MaxPage
	if read := h.search(t, &r, 0); read.Unread() != 0 {
		t.Errorf("after many more writes the trail ends at %d", read.Unread())
	}
	h.step = 3 // as after a recovery
	if read := h.search(t, &r, 0); read.Unread() != 0 || read.Has(2) || !read.Has(3) {
		t.Errorf("the other branch's trail ends at %d, or has the wrong revisions", read.Unread())
	}
	if read := h.search(t, &r, 4*evidence.MaxPage); read.Unread() == 0 {
		t.Error("a key that grows faster than it is read passes for read")
	}
}
