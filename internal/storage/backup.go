package storage

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
)

// MarkBackup marks each shard's log on a disk as a copy, which is old from then on. A copy founds no shard, and has no stamp.
func MarkBackup(disk Disk) error {
	disk.DeleteRange([]byte{RowFounder}, []byte{RowFounder + 1})
	disk.Delete([]byte{RowStamp})
	err := Each(disk, rowOpening, func(key, _ []byte) error {
		disk.Set(Row(RowBackup, charter.Shard(binary.BigEndian.Uint32(key[1:]))), nil)
		return nil
	})
	if err != nil {
		return err
	}
	return CommitAndSync(disk)
}
