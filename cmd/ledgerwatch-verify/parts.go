package main

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/export"
)

// A series is some exports of one part, or of all shards, that are known to be genuine and to continue each other.
type series struct {
	paths []string
	found []*export.Report
}

func (s *series) part() export.Part    { return s.found[0].Part }
func (s *series) last() *export.Report { return s.found[len(s.found)-1] }
func (s *series) lastPath() string     { return s.paths[len(s.paths)-1] }

// parts are the series of different parts of one count, or else the one series of all shards.
type parts []*series

// with adds an export to the series of its part.
func (ps parts) with(path string, found *export.Report) (parts, error) {
	i := slices.IndexFunc(ps, func(s *series) bool { return s.part() == found.Part })
	switch {
	case len(ps) > 0 && ps[0].part().Of != found.Part.Of:
		return nil, fmt.Errorf("it does not continue %s, which divides the shards in another way", ps[0].paths[0])
	case i < 0:
		i, ps = len(ps), append(ps, new(series))
	case found.Since != ps[i].last().ID:
		return nil, fmt.Errorf("it does not continue %s: give exports in the order in which they were taken, with none left out", ps[i].lastPath())
	}
	ps[i].paths, ps[i].found = append(ps[i].paths, path), append(ps[i].found, found)
	return ps, nil
}

// lack returns an error unless they have all shards in full, as of one revision.
func (ps parts) lack() error {
	if len(ps) == 0 {
		return errors.New("there is no export")
	}
	for number := 1; number <= ps[0].part().Of; number++ {
		if !slices.ContainsFunc(ps, func(s *series) bool { return s.part().Number == number }) {
			return fmt.Errorf("part %d/%d is missing", number, ps[0].part().Of)
		}
	}
	for _, s := range ps {
		switch {
		case s.found[0].Since != "":
			return fmt.Errorf("%s has only what changed since another export", s.paths[0])
		case s.last().Revision != ps[0].last().Revision:
			return fmt.Errorf("%s and %s are as of different revisions, so they may split a transaction", ps[0].lastPath(), s.lastPath())
		case s.last().Whole != ps[0].last().Whole:
			return fmt.Errorf("%s and %s are parts of different keys", ps[0].lastPath(), s.lastPath())
		}
	}
	return nil
}

func (ps parts) describe() string {
	if err := ps.lack(); err != nil {
		return fmt.Sprintf("NOT WHOLE: %v.", err)
	}
	return fmt.Sprintf("WHOLE: together the %d parts have all shards as of revision %d, and split no transaction.", len(ps), ps[0].last().Revision)
}
