package backup_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/server"
)

func TestAnEvictedServerSalvagesItsDiskByTheCharterAlone(t *testing.T) {
	s := newScene(t, 5, 5)
	s.put("kept")
	old := s.backUp(s.a)
	s.put("lost")
	late := s.backUp(s.c)
	s.lose(s.a, s.b, s.c)
	s.must(os.Rename(old, s.DataDir(s.a)))
	s.Start(s.a, s.b, s.c)
	s.follow(s.advice("/" + s.a + ","))
	s.AwaitHome()
	s.expect("lost", false)
	s.Stop(s.c)
	gone := s.Charter.ServerCalled(s.c)
	s.Amend(charter.Change{Kind: charter.EvictServer, Name: gone.Name, Key: gone.Key.String()})

	cfg := server.Config{Charter: s.Charter, Key: chartertest.Key(s.c), Dir: late, Archive: t.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}
	note := filepath.Join(late, "archived-in")
	s.must(os.WriteFile(note, []byte(cfg.Archive+"\n"), 0o600))
	if err := backup.Run(labtest.Context(t), cfg); !errors.Is(err, server.ErrEvicted) || !strings.Contains(err.Error(), "mount its device") {
		t.Fatalf("without its archive's device it ends with %v", err)
	}
	s.must(os.Remove(note))
	for range 2 {
		if err := backup.Run(labtest.Context(t), cfg); !errors.Is(err, server.ErrEvicted) {
			t.Fatalf("it ends with %v", err)
		}
	}
	paths, _ := filepath.Glob(filepath.Join(late, salvage.FolderName, "*"))
	archived, _ := filepath.Glob(filepath.Join(cfg.Archive, salvage.FolderName, "*"))
	if len(paths) != 1 || len(archived) != 1 {
		t.Fatalf("its files are %v, and its archive's %v", paths, archived)
	}
	content, err := os.ReadFile(paths[0])
	s.must(err)
	file, err := salvage.Read(charter.NewChecker(s.Charter), content)
	s.must(err)
	_, err = salvage.Apply(s.Charter, []*salvage.File{file}, func(op client.Op) (*client.Result, error) { return s.do(op), nil })
	s.must(err)
	s.expect("lost", true)
}
