package gateway

import (
	"fmt"
	"strings"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
)

// ArchiveStatus is a server's word on its archive.
type ArchiveStatus struct {
	Lag     float64 `json:"lag_s"`
	Behind  int     `json:"shards_behind"`
	Gaps    uint64  `json:"gaps"`
	Failure string  `json:"failure,omitempty"`
}

func describeArchive(s *frame.ArchiveStatus) *ArchiveStatus {
	if s == nil {
		return nil
	}
	return &ArchiveStatus{s.Lag.Seconds(), s.Behind, s.Gaps, fmt.Sprintf("%.300s", s.Failure)}
}

// String is for a table's cell.
func (s *ArchiveStatus) String() string {
	switch {
	case s == nil:
		return "no archive"
	case s.Gaps > 0:
		return fmt.Sprintf("%.1f s, %d gaps", s.Lag, s.Gaps)
	}
	return fmt.Sprintf("%.1f s", s.Lag)
}

func archiveWarnings(servers []client.ServerStatus) []string {
	var behind []string
	for _, s := range servers {
		switch a := s.Archive; {
		case !s.Reachable || a == nil:
		case a.Failure != "":
			behind = append(behind, fmt.Sprintf("%s cannot write it (%.300q)", s.Name, a.Failure))
		case a.Lag > frame.ArchiveKeepsWithin && a.Behind > 0:
			behind = append(behind, fmt.Sprintf("%s by %v, and is catching up on %d shards", s.Name, a.Lag.Round(time.Second), a.Behind))
		case a.Lag > frame.ArchiveKeepsWithin:
			behind = append(behind, fmt.Sprintf("%s has waited %v for its storage", s.Name, a.Lag.Round(time.Second)))
		}
	}
	if behind == nil {
		return nil
	}
	return []string{"Some archives are behind: " + strings.Join(behind, "; ") + ". No call fails for that, but a shard that loses its disks now loses what they lack. Mend them within the charter's retention, or they get gaps."}
}
