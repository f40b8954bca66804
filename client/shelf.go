package client

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/durable"
)

const evidenceSuffix = ".evidence"

// A shelf keeps evidence in the client's directory, as files that the verifier reads. A file's time is when it was first held.
type shelf struct {
	dir     string
	logger  *slog.Logger
	unsaved docket.Memory // what the directory could not take
}

func (s *shelf) path(name string) string { return filepath.Join(s.dir, name+evidenceSuffix) }

func (s *shelf) List() (labels []docket.Label, err error) {
	files, err := os.ReadDir(s.dir)
	for _, f := range files {
		if name, ok := strings.CutSuffix(f.Name(), evidenceSuffix); ok {
			info, err := f.Info()
			if err != nil {
				return nil, err
			}
			labels = append(labels, docket.Label{Name: name, Since: info.ModTime()})
		}
	}
	return labels, err
}

func (s *shelf) Keep(l docket.Label, file []byte) {
	if err := errors.Join(durable.WriteFile(s.path(l.Name), file, 0o600), os.Chtimes(s.path(l.Name), l.Since, l.Since)); err != nil {
		s.logger.Error("cannot save evidence to the client's directory; it is kept in memory", "error", err)
		s.unsaved.Keep(l, file)
	}
}

func (s *shelf) Load(name string) []byte {
	file, err := os.ReadFile(s.path(name))
	if err != nil {
		return s.unsaved.Load(name)
	}
	return file
}

func (s *shelf) Drop(name string) {
	s.unsaved.Drop(name)
	if err := os.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot delete a settled challenge", "error", err)
	}
}
