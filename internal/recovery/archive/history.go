package archive

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A History is all the versions of a key that some archives have.
type History struct {
	// Runs are those that follow each other, the newest first in each, and the newest run first. There are several only if the archives have gaps.
	Runs []Run
	// GivenUp are the versions that had receipts, and that a restore has lost.
	GivenUp []Version
	// MayBeShort says that damage may hide a version: it was found, and no archive that is free of it has the newest.
	MayBeShort bool
}

// A Run is versions that name each other.
type Run struct {
	Versions []Version
	// proof is that of the first, or nil if only an image has it. That is then the word of the image's server, but for its writer's signature.
	proof *evidence.ArchivedHistory
	union *charter.Charter
}

// IsProven reports whether a receipt proves the run.
func (r *Run) IsProven() bool { return r.proof != nil }

// Earlier returns the revision of the version before the run, or 0 if it begins with the key's first.
func (r *Run) Earlier() uint64 { return r.Versions[len(r.Versions)-1].OfKey.Revision }

// Files returns the pages of evidence for a run that is proven, in order.
func (r *Run) Files() (files [][]byte) {
	for versions := range slices.Chunk(r.Versions, evidence.MaxPage) {
		page := evidence.History{Salts: map[uint64]evidence.Salt{}}
		for _, v := range versions {
			page.Versions, page.Salts[v.Revision] = append(page.Versions, v.Version), v.Value.Salt()
		}
		var item evidence.Item = &page
		if files == nil {
			first := *r.proof
			first.Page, item = page, &first
		}
		files = append(files, evidence.File(r.union, item))
	}
	return files
}

// A sighting is a version in a block. It is not yet believed.
type sighting struct {
	Version
	in *stored
}

// History looks a key up. It needs no [Archives.Load], and reads only the files that the indexes name.
func (a *Archives) History(key []byte) *History {
	sightings, h := a.search(key), new(History)
	slices.SortStableFunc(sightings, func(x, y sighting) int {
		return cmp.Or(cmp.Compare(y.Revision, x.Revision), cmp.Compare(y.in.kind, x.in.kind))
	})
	byHash, isListed := map[wire.Hash]Version{}, map[wire.Hash]bool{}
	for _, s := range sightings {
		byHash[s.hash] = s.Version
	}
	isGivenUp := func(s sighting) bool { return s.Index > a.kept(&s.in.block) }
	for _, s := range sightings {
		if isListed[s.hash] || isGivenUp(s) {
			continue
		}
		run, ok := a.prove(s, key)
		// Attack: one firm's image has a version that was signed and never applied. Defence: it counts only where the proven ones leave room.
		if !ok || !run.IsProven() && len(h.Runs) > 0 && s.Revision > h.Runs[len(h.Runs)-1].Earlier() {
			continue
		}
		for v := s.Version; v.Version != nil && !isListed[v.hash]; v = byHash[v.OfKey.Hash] {
			if run.Versions, isListed[v.hash] = append(run.Versions, v), true; !run.IsProven() {
				break
			}
		}
		h.Runs = append(h.Runs, run)
	}
	for _, s := range sightings {
		if !isListed[s.hash] && isGivenUp(s) && s.in.kind == kindSection && a.openSection(s.in) != nil {
			h.GivenUp, isListed[s.hash] = append(h.GivenUp, s.Version), true
		}
	}
	findings := a.Findings()
	h.MayBeShort = len(findings) > 0 && !slices.ContainsFunc(sightings, func(s sighting) bool {
		isOfIts := func(f Finding) bool { return f.Archive == s.in.file.archive.dir }
		return len(h.Runs) > 0 && s.hash == h.Runs[0].Versions[0].hash && !slices.ContainsFunc(findings, isOfIts)
	})
	return h
}

// prove returns an empty run that is to begin with a version, unless that cannot be believed.
func (a *Archives) prove(v sighting, key []byte) (_ Run, ok bool) {
	if v.in.kind == kindImage {
		return Run{}, a.Charter().Is(v.Write.Client, charter.Client) && v.Signed(a.checker)
	}
	s := a.openSection(v.in)
	if s == nil {
		return Run{}, false
	}
	proof := &evidence.ArchivedHistory{Final: *s.Final, Clock: s.clock, Running: s.running, Key: key, Newest: v.link(), Path: s.path}
	at := slices.IndexFunc(s.Versions, func(other Version) bool { return other.hash == v.hash })
	for i, other := range s.Versions {
		if i < at {
			proof.Running = reference.NextRunning(proof.Running, other.hash)
		} else if i > at {
			proof.Later = append(proof.Later, other.hash)
		}
	}
	return Run{proof: proof, union: ranking.CheckerOf(a.checker, v.in.era).Charter()}, at >= 0
}

// search returns each version of a key in each archive, with its right value.
func (a *Archives) search(key []byte) (sightings []sighting) {
	fingerprint, shard := appendFingerprint(nil, reference.RecordKey(key)), a.Charter().ShardOf(key)
	type volumeOf struct {
		volume
		*archive
	}
	var volumes []volumeOf
	for _, one := range a.each {
		for _, v := range one.volumes {
			volumes = append(volumes, volumeOf{v, one})
		}
	}
	var mu sync.Mutex
	var files []*file
	inParallel(len(volumes), func(i int) {
		v := volumes[i]
		places, err := v.find(fingerprint)
		if err != nil {
			a.note(v.archive, Damaged, "%v", err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, place := range places {
			files = append(files, &file{path: v.file(place), archive: v.archive})
		}
	})
	slices.SortFunc(files, func(x, y *file) int { return cmp.Compare(x.path, y.path) })
	found := make([][]sighting, len(files))
	inParallel(len(files), func(i int) { found[i] = a.searchFile(files[i], shard, key, fingerprint) })
	return slices.Concat(found...)
}

func (a *Archives) searchFile(f *file, shard charter.Shard, key, fingerprint []byte) (sightings []sighting) {
	h, err := readHead(f.path, a.Charter())
	if err != nil {
		a.noteFile(f, err)
		return nil
	}
	_, unlisted := readKeys(f.path)
	if unlisted != nil {
		a.noteFile(f, unlisted)
	}
	for _, k := range h.storedIn(f) {
		if k.shard != shard {
			continue
		}
		if keys, err := k.readKeys(); err == nil && unlisted == nil && !bytes.Contains(keys, fingerprint) {
			continue
		}
		versions, err := k.readVersions()
		for _, v := range versions {
			if !bytes.Equal(v.Write.Key, key) {
				continue
			} else if !v.Write.Carries(v.Value) {
				err = errors.Join(err, forgery{errors.New("a value is not the one that was written")})
				continue
			}
			sightings = append(sightings, sighting{v.detached(), k})
		}
		if err != nil {
			a.noteBlock(k, err)
		}
	}
	return sightings
}

// readVersions returns those in a block of either kind, unchecked.
func (k *stored) readVersions() (versions []Version, err error) {
	if k.kind == kindSection {
		s, err := k.readSection()
		if err != nil {
			return nil, err
		}
		return s.Versions, nil
	}
	_, pieces, err := k.readPart()
	for _, p := range pieces {
		if v, bad := parseVersion(p.Version, p.Value); bad == nil {
			versions = append(versions, v)
		}
	}
	return versions, err
}
