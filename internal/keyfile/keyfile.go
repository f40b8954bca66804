// Package keyfile keeps a private key in a file, as PKCS #8 in PEM: the form
// that `openssl genpkey -algorithm ed25519` writes too.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/textfile"
	"quayside.example/ledgerwatch/keys"
)

const blockType = "PRIVATE KEY"

// maxFile is far more than a key takes. No more is read of a file that was named by mistake.
const maxFile = 64 << 10

// Generate returns a new random key.
func Generate() *keys.Private {
	var seed [keys.SeedSize]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return keys.FromSeed(seed)
}

// Write durably stores key in a new file that only its owner can read. If the
// file exists it is left alone, and the error wraps [fs.ErrExist].
func Write(path string, key *keys.Private) error {
	der, err := x509.MarshalPKCS8PrivateKey(key.Standard())
	if err != nil {
		return err
	}
	err = durable.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}), 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w: a key is never overwritten, so choose another path", err)
	} else if err != nil {
		return fmt.Errorf("cannot write the key file: %w", err)
	}
	return nil
}

// Read returns the key in a file.
func Read(path string) (*keys.Private, error) {
	text, err := readStart(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: check the path, or make a key with `ledgerwatch keygen`", err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot read the key file: %w", err)
	}
	block, rest := pem.Decode(textfile.Decode(text))
	if block == nil || block.Type != blockType || len(bytes.TrimSpace(rest)) != 0 {
		return nil, fmt.Errorf("%s does not hold exactly one unencrypted private key: give a file made by `ledgerwatch keygen`", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("the key in %s is damaged (%w): restore it from a copy", path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("the key in %s is not an Ed25519 key: make one with `ledgerwatch keygen`", path)
	}
	return keys.FromSeed([keys.SeedSize]byte(key.Seed())), nil
}

func readStart(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxFile))
}
