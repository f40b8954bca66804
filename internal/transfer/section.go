package transfer

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

const (
	// After momentPatience a shard is begun again from a fresh receipt, as the members that signed the old one may be gone.
	momentPatience = 5 * time.Second
	mostMoments    = 3

	// The first versions of a page's keys are fetched at once. The rest of a long history goes straight to the file.
	historiesAtOnce, firstVersions, laterVersions = 32, 16, 1024
)

// A section is the part of an export that has one shard.
type section struct {
	*Gateway
	header *export.Header
	number int
	shard  charter.Shard
}

func (s *section) save(ctx context.Context, path string) error {
	for tries := 1; ; tries++ {
		q, err := s.begin(ctx)
		if err != nil {
			return fmt.Errorf("shard %d: %w", s.shard, err)
		}
		if err := writeFile(path, func(w io.Writer) error { return s.write(ctx, w, q) }); !mayPass(err) || tries == mostMoments {
			return err
		}
	}
}

func (s *section) begin(ctx context.Context) (*export.Query, error) {
	receipt, err := s.heads(ctx, s.shard, s.header.Prefix)
	if err != nil {
		return nil, err
	}
	q, _, err := s.header.Begin(s.checker, s.number, receipt)
	if !errors.Is(err, charter.ErrEarly) {
		return q, err
	}
	amended, err := s.fetchCharter(ctx)
	if err == nil {
		q, _, err = s.header.Begin(s.checker.Beside(amended), s.number, receipt)
	}
	return q, err
}

func writeBlock(w io.Writer, kind byte, body []byte) error {
	_, err := w.Write(export.AppendBlock(nil, kind, body))
	return err
}

func (s *section) write(ctx context.Context, w io.Writer, q *export.Query) error {
	if err := writeBlock(w, export.KindMoment, q.At.Append(nil)); err != nil {
		return err
	}
	for {
		claim, err := s.page(ctx, min(s.Patience, momentPatience), q)
		if err == nil {
			err = writeBlock(w, export.KindClaim, claim.Append(nil))
		}
		if err == nil {
			err = s.writeEarlier(ctx, w, claim.Rows, q.Since)
		}
		if err != nil || claim.IsLast() {
			return err
		}
		q.From = claim.To
	}
}

// writeEarlier writes the versions behind some rows, as far as they are above a revision and are kept.
func (s *section) writeEarlier(ctx context.Context, w io.Writer, rows []export.Row, since uint64) error {
	rows = slices.DeleteFunc(rows, func(row export.Row) bool { return row.OfKey.Revision <= since })
	firsts := make([]*evidence.History, len(rows))
	err := each(ctx, len(rows), historiesAtOnce, func(ctx context.Context, i int) (err error) {
		firsts[i], err = s.before(ctx, rows[i].Version, since, firstVersions)
		return err
	})
	for _, h := range firsts {
		for err == nil && h != nil {
			first := h.Versions[0].Link().Hash
			if err = writeBlock(w, export.KindEarlier, h.Append(first[:])); err == nil {
				h, err = s.before(ctx, h.Versions[len(h.Versions)-1], since, laterVersions)
			}
		}
	}
	return err
}

// before returns some of the versions before v that are above a revision, or nil if there are none, or none are kept.
func (s *section) before(ctx context.Context, v *reference.Version, since uint64, limit int) (*evidence.History, error) {
	var h *evidence.History
	if v.OfKey.Revision <= since {
		return h, nil
	}
	from := base64.RawURLEncoding.EncodeToString(v.OfKey.Append(nil))
	file, err := s.call(ctx, s.Patience, fmt.Sprintf("%s%s?from=%s&limit=%d", gateway.HistoryPath, url.PathEscape(string(v.Write.Key)), from, limit), nil)
	if is(err, gateway.Absent) {
		return h, nil
	} else if err != nil {
		return nil, err
	}
	if h, err = decode[*evidence.History](s.charter(), file); err != nil {
		return nil, err
	}
	if h.Versions = slices.DeleteFunc(h.Versions, func(v *reference.Version) bool { return v.Revision <= since }); len(h.Versions) == 0 {
		return nil, errors.New("the gateway has answered with other versions than were asked for")
	}
	return h, nil
}
