package main

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
)

// These few things are as docs/evidence-format.md gives them.

const evidenceMagic = "ledgerwatch evidence 1\n"

func shardOf(key string, shards int) int {
	hash := sha256.Sum256([]byte(key))
	return int(binary.BigEndian.Uint64(hash[24:]) % uint64(shards))
}

// streamOf returns the ID of a receipt's server, or 0 if it is malformed, and its shard.
func streamOf(receipt string) (server, shard int) {
	const kind = len(evidenceMagic) + 32
	file, err := base64.StdEncoding.DecodeString(receipt)
	if err != nil || len(file) < kind+64 || !strings.HasPrefix(string(file), evidenceMagic) || file[kind] != 3 {
		return 0, 0
	}
	id, n := binary.Uvarint(file[kind+1:])
	number, _ := binary.Uvarint(file[kind+1+max(n, 0)+16:])
	return int(id), int(number)
}

// signer names the server of a call's receipt, if it is one of those that the lab founded the union with.
func (c *call) signer() string { return fmt.Sprint("s", c.Signer) }
