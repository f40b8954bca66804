// Package parity repairs damage to files that no longer change. It takes about a thirtieth of their size.
//
// A file is cut into blocks of 4 KiB, which are dealt in turn into groups of up to 32. Any one block of a group can be
// rebuilt from the others. So a flipped bit or a lost sector is repaired, and so is a stretch of up to a thirty-third of a large file.
// The folder "parity" beside the file has, under the same name,
//
//	size[8], each block's CRC-32C[4], each group's XOR[4096], and the CRC-32C[4] of all that
package parity

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Folder is the name of the one that has the parity of the files beside it.
const Folder = "parity"

const blockSize, groupSize, sumSize, headSize = 4 << 10, 32, 4, 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func pathOf(in vfs.FS, path string) string {
	return in.PathJoin(in.PathDir(path), Folder, in.PathBase(path))
}

// A table is the parity of a file, without its last checksum.
type table []byte

func countBlocks(size int64) int { return int((size + blockSize - 1) / blockSize) }
func countGroups(size int64) int { return (countBlocks(size) + groupSize - 1) / groupSize }
func tableSize(size int64) int {
	return headSize + countBlocks(size)*sumSize + countGroups(size)*blockSize
}

func (t table) size() int64 { return int64(binary.BigEndian.Uint64(t)) }

func (t table) sumOf(block int) []byte { return t[headSize+block*sumSize:][:sumSize] }

// groupOf returns as much of the XOR of a block's group as that block is long.
func (t table) groupOf(block int) []byte {
	start := headSize + countBlocks(t.size())*sumSize + block%countGroups(t.size())*blockSize
	return t[start:][:min(blockSize, t.size()-int64(block)*blockSize)]
}

func (t table) matches(block int, content []byte) bool {
	return checksum(content) == binary.BigEndian.Uint32(t.sumOf(block))
}

func (t table) xor(block int, content []byte) {
	subtle.XORBytes(t.groupOf(block), t.groupOf(block), content)
}

// eachBlock gives nil for a block that cannot be read, and returns the errors.
func (t table) eachBlock(file io.ReaderAt, visit func(block int, content []byte)) (err error) {
	buffer := make([]byte, blockSize)
	for block := range countBlocks(t.size()) {
		content := buffer[:len(t.groupOf(block))]
		if n, failure := file.ReadAt(content, int64(block)*blockSize); n < len(content) {
			content, err = nil, errors.Join(err, failure)
		}
		visit(block, content)
	}
	return err
}

// Write makes the parity of a file as it is now.
func Write(in vfs.FS, path string) error {
	file, err := in.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return WriteOf(in, path, file, info.Size())
}

// WriteOf makes it from what the file should hold.
func WriteOf(in vfs.FS, path string, content io.ReaderAt, size int64) error {
	t := make(table, tableSize(size))
	binary.BigEndian.PutUint64(t, uint64(size))
	err := t.eachBlock(content, func(block int, content []byte) {
		binary.BigEndian.PutUint32(t.sumOf(block), checksum(content))
		t.xor(block, content)
	})
	if err = errors.Join(err, in.MkdirAll(in.PathDir(pathOf(in, path)), 0o700)); err != nil {
		return err
	}
	out, err := in.Create(pathOf(in, path), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = out.Write(binary.BigEndian.AppendUint32(t, checksum(t)))
	return errors.Join(err, out.Sync(), out.Close())
}

// read returns nil unless the file has a sound table, and the size which that says.
func read(in vfs.FS, path string) table {
	info, err := in.Stat(path)
	if err != nil {
		return nil
	}
	file, err := in.Open(pathOf(in, path))
	if err != nil {
		return nil
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	end := tableSize(info.Size())
	if err != nil || len(content) != end+sumSize || checksum(content[:end]) != binary.BigEndian.Uint32(content[end:]) || table(content).size() != info.Size() {
		return nil
	}
	return content[:end]
}

// Has reports whether a file has parity that can be used.
func Has(in vfs.FS, path string) bool { return read(in, path) != nil }

// Repair rewrites those of a file's damaged blocks that its parity can rebuild, and returns how many those are.
func Repair(in vfs.FS, path string) (repaired int, err error) {
	t := read(in, path)
	if t == nil {
		return 0, nil
	}
	file, err := in.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var damaged []int
	_ = t.eachBlock(file, func(block int, content []byte) { // one that cannot be read is damaged
		if content == nil || !t.matches(block, content) {
			damaged = append(damaged, block)
		} else {
			t.xor(block, content)
		}
	})
	for _, block := range damaged {
		if rebuilt := t.groupOf(block); t.matches(block, rebuilt) {
			if _, err := file.WriteAt(rebuilt, int64(block)*blockSize); err != nil {
				return repaired, err
			}
			repaired++
		}
	}
	return repaired, file.Sync()
}

// Remove removes the parity of a file, if it has any.
func Remove(in vfs.FS, path string) error {
	if err := in.Remove(pathOf(in, path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
