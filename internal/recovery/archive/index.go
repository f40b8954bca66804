package archive

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"runtime"
	"slices"

	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/wire"
)

// A volume's index says which of its files may have a version of a key. It follows from their keys, and so is not signed.
// A lookup reads one bucket, which is chosen by the first byte of the key's fingerprint.
//
//	index = for each bucket: offset[4] length[4] CRC-32C[4]; and then the buckets
//	row   = fingerprint[6] place[2]
const (
	indexName = "index"

	fingerprintSize, rowSize = 6, 8
	buckets, bucketHead      = 256, 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendFingerprint takes the key of a record in the trie, whose first nibble is always the same.
func appendFingerprint(b []byte, recordKey wire.Hash) []byte {
	return append(b, recordKey[1:1+fingerprintSize]...)
}

func (v volume) indexPath() string { return filepath.Join(v.path, indexName) }

// placesAndHoles returns every place up to that of the volume's last file, so that a file which has been removed fails to be read.
func (v volume) placesAndHoles() (all []int, err error) {
	places, err := v.places()
	for place := range slices.Max(append(places, -1)) + 1 {
		all = append(all, place)
	}
	return all, err
}

// buildIndex leaves out the files that cannot be read, and then returns an error too.
func (v volume) buildIndex() ([]byte, error) {
	var rows [buckets][]byte
	places, err := v.placesAndHoles()
	for _, place := range places {
		keys, unread := readKeys(v.file(place))
		if unread != nil {
			keys, err = nil, unread
		}
		for key := range slices.Chunk(keys[:len(keys)-len(keys)%fingerprintSize], fingerprintSize) {
			rows[key[0]] = binary.BigEndian.AppendUint16(append(rows[key[0]], key...), uint16(place))
		}
		runtime.Gosched()
	}
	index, offset := make([]byte, 0, buckets*bucketHead), uint32(buckets*bucketHead)
	for _, bucket := range rows {
		for _, n := range []uint32{offset, uint32(len(bucket)), crc32.Checksum(bucket, castagnoli)} {
			index = binary.BigEndian.AppendUint32(index, n)
		}
		offset += uint32(len(bucket))
	}
	return slices.Concat(append([][]byte{index}, rows[:]...)...), err
}

// writeIndex writes none unless it can read every file. One that left a file out would hide that file's versions for good.
func (v volume) writeIndex() error {
	if index, unread := v.buildIndex(); unread == nil {
		return durable.WriteFile(v.indexPath(), index, 0o600)
	}
	return nil
}

// find returns the places of the files that may have a key. With no sound index it reads them all, and names those that it cannot read too.
func (v volume) find(fingerprint []byte) (places []int, err error) {
	if bucket, ok := v.readBucket(fingerprint[0]); ok {
		for row := range slices.Chunk(bucket, rowSize) {
			if bytes.HasPrefix(row, fingerprint) {
				places = append(places, int(binary.BigEndian.Uint16(row[fingerprintSize:])))
			}
		}
		return slices.Compact(places), nil
	}
	places, err = v.placesAndHoles()
	return slices.DeleteFunc(places, func(place int) bool {
		keys, err := readKeys(v.file(place))
		return err == nil && !bytes.Contains(keys, fingerprint)
	}), err
}

func (v volume) readBucket(number byte) (bucket []byte, ok bool) {
	f, size, err := openPlain(v.indexPath())
	if err != nil {
		return nil, false
	}
	defer f.Close()
	h, err := readAt(f, size, int64(number)*bucketHead, bucketHead)
	if err != nil {
		return nil, false
	}
	offset, length := int64(binary.BigEndian.Uint32(h)), int64(binary.BigEndian.Uint32(h[4:]))
	bucket, err = readAt(f, size, offset, length)
	// A block of zeros would pass for an empty bucket, but for its offset.
	return bucket, err == nil && offset > 0 && length%rowSize == 0 && crc32.Checksum(bucket, castagnoli) == binary.BigEndian.Uint32(h[8:])
}
