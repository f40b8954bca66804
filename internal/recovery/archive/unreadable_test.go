package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// unmount puts a link that leads nowhere at a path, as if its device were not mounted. Unlike a mode, that stops root too.
func unmount(path string) { must(0, os.Symlink(path+"-unmounted", path)) }

func TestAFolderThatCannotBeListedHidesNoArchive(t *testing.T) {
	r := newRig(t, 2)
	r.archived(2)
	r.servers[0].kill()
	r.archived(3)
	r.servers[1].kill()
	must(0, os.WriteFile(filepath.Join(r.dir, "notes.txt"), nil, 0o600))
	for _, path := range []string{filepath.Join(r.servers[1].dir, "2020-01-01"), filepath.Join(r.dir, "s3")} {
		unmount(path)
		if _, err := Open(r.Charter, r.dir); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s cannot be listed, and the error is %v", path, err)
		}
		must(0, os.Remove(path))
	}
	r.expectRestored(must(Open(r.Charter, r.dir)))
}

func TestAFileThatCouldNotBeReadOnceIsStillFoundByLookups(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	r.archived(3)
	s.kill()
	path := s.sections()[2]
	must(0, os.Rename(path, path+"-away"))
	unmount(path)
	must(0, must(listVolumes(s.dir))[0].writeIndex())
	must(0, os.Rename(path+"-away", path))
	r.expectHistories(r.open(s))
}

func TestALookupSaysThatItCannotReadTheAmendments(t *testing.T) {
	r := newRig(t, 1)
	r.archived(2)
	r.servers[0].kill()
	v := must(listVolumes(r.servers[0].dir))[0]
	must(0, os.Remove(v.file(0)))
	unmount(v.file(0))
	if findings := must(Find(r.Charter, r.dir)).Findings(); len(findings) != 1 || findings[0].Kind != Damaged {
		t.Errorf("the findings are %+v", findings)
	}
}
