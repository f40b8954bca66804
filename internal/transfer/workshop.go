package transfer

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/durable"
)

// A workshop is the folder in which an export is made. It has the export's beginning, and a file for each shard that is finished.
type workshop string

func (w workshop) file(name any) string { return filepath.Join(string(w), fmt.Sprint(name)) }

func (w workshop) has(shard charter.Shard) bool {
	_, err := os.Stat(w.file(shard))
	return err == nil
}

func (w workshop) open(beginning []byte, resume bool) error {
	begun, err := os.ReadFile(w.file("beginning"))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		_ = os.Remove(string(w)) // only if it is empty, for otherwise it is somebody else's
	case err != nil:
		return err
	case !resume:
		_ = os.RemoveAll(string(w)) // if it stays, Mkdir says so
	case !bytes.Equal(begun, beginning):
		return errors.New("the interrupted export was of other keys, by another client or under another charter: leave out --resume")
	default:
		return nil
	}
	if err := os.Mkdir(string(w), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(w.file("beginning"), beginning, 0o600)
}

// revision returns that of the export which was begun here, or 0.
func (w workshop) revision(c *charter.Charter) uint64 {
	begun, _ := os.ReadFile(w.file("beginning")) // open reports a failure
	if r, err := export.Open(bytes.NewReader(begun), c); err == nil {
		return r.Revision
	}
	return 0
}

// join writes the whole export.
func (w workshop) join(out io.Writer, beginning []byte, shards []charter.Shard) error {
	hash, buffer := sha256.New(), make([]byte, bufferBytes)
	both := io.MultiWriter(out, hash)
	if _, err := both.Write(beginning); err != nil {
		return err
	}
	for _, shard := range shards {
		f, err := os.Open(w.file(shard))
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(both, struct{ io.Reader }{f}, buffer) // a File would copy itself, with a small buffer
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	_, err := out.Write(export.AppendBlock(nil, export.KindEnd, hash.Sum(nil)))
	return err
}

// joinAndRead is join, while read takes the same bytes.
func (w workshop) joinAndRead(out io.Writer, c *charter.Charter, h *export.Header, read func(*export.Reader) error) error {
	from, to := io.Pipe()
	joined := make(chan struct{})
	go func() {
		defer close(joined)
		to.CloseWithError(w.join(io.MultiWriter(out, to), h.Beginning(c), h.Shards(c)))
	}()
	r, err := openExport(from, c)
	if err == nil {
		err = read(r)
	}
	from.CloseWithError(io.ErrClosedPipe)
	<-joined
	return err
}

// bufferBytes is how much of a file is read or written at a time.
const bufferBytes = 256 << 10

// writeFile gives a file its name only once it is whole and synced.
func writeFile(path string, write func(io.Writer) error) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(f, bufferBytes)
	if err := errors.Join(write(w), w.Flush(), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
