package keyfile

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestWriteOnce(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), Generate()
	if _, err := Read(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("reading a missing file: %v", err)
	}
	if err := Write(path, key); err != nil {
		t.Fatal(err)
	}
	if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
		t.Errorf("mode %v", mode)
	}
	if err := Write(path, Generate()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("overwriting: %v", err)
	}
	if !must(Read(path)).Standard().Equal(key.Standard()) {
		t.Error("read another key than was written")
	}
}

func TestReadRefuses(t *testing.T) {
	block := func(der []byte) string { return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})) }
	good := must(x509.MarshalPKCS8PrivateKey(Generate().Standard()))
	other := must(x509.MarshalPKCS8PrivateKey(must(ecdh.X25519().GenerateKey(rand.Reader))))
	for text, want := range map[string]string{
		"":                        "exactly one",
		block(good) + block(good): "exactly one",
		block(good[:30]):          "damaged",
		block(other):              "not an Ed25519 key",
	} {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAKeyIsReadAsEditorsSaveIt(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), Generate()
	if err := Write(path, key); err != nil {
		t.Fatal(err)
	}
	text := strings.ReplaceAll(string(must(os.ReadFile(path))), "\n", "\r\n")
	for _, saved := range []string{text, strings.TrimSpace(text), "\ufeff" + text, "\xfe\xff\x00" + strings.Join(strings.Split(text, ""), "\x00")} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Read(path); err != nil || !got.Standard().Equal(key.Standard()) {
			t.Errorf("%.20q: %v", saved, err)
		}
	}
}
