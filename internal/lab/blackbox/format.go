package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
)

// These few things are as docs/evidence-format.md gives them.

const evidenceMagic = "ledgerwatch evidence 2\n"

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

// forge returns a deviation that is signed with s1's own key: a stream opens blank under
// some version of the rules, and then logs a refusal that nothing calls for.
func (u *union) forge(rules uint64) []byte {
	hash := func(parts ...[]byte) []byte {
		sum := sha256.Sum256(slices.Concat(parts...))
		return sum[:]
	}
	link := func(prev []byte, position uint64, entry []byte) []byte {
		return hash([]byte{2}, prev, binary.BigEndian.AppendUint64(nil, position), hash(entry))
	}
	block, _ := pem.Decode(must(os.ReadFile(u.key("s1"))))
	key := must(x509.ParsePKCS8PrivateKey(block.Bytes)).(ed25519.PrivateKey)
	union, zero := must(hex.DecodeString(u.view(0).Union)), make([]byte, 32)
	const server, shard, number, last = 1, 0, 1, 2
	incarnation := bytes.Repeat([]byte{7}, 16)
	edition := slices.Concat([]byte{0}, union, []byte{0, 1, 2, 3}, zero) // the founding charter, and its roster of s1 to s3
	opening := slices.Concat(binary.AppendUvarint([]byte{1}, rules), []byte{number}, incarnation, zero[:17], []byte{0}, edition)
	refusal := []byte{0x0a, 1}
	prev := link(zero, 1, opening)
	root := hash([]byte{0, shard, number, last}, link(prev, last, refusal))
	seal := ed25519.Sign(key, slices.Concat([]byte("ledgerwatch/1 seal\x00"), union, hash([]byte{server}, incarnation, root)))
	return slices.Concat([]byte(evidenceMagic), union, []byte{2},
		zero, binary.AppendUvarint([]byte{2}, uint64(len(opening))), opening, []byte{byte(len(refusal))}, refusal,
		[]byte{server}, incarnation, []byte{shard, number, last}, prev, hash(refusal), []byte{0, 0}, seal,
		[]byte{0, 0})
}

func (u *union) newestRules() (rules uint64) {
	_, after, _ := strings.Cut(u.command("ledgerwatch", "version"), "rules up to ")
	must(fmt.Sscanf(after, "%d", &rules))
	return rules
}

// versions shows the verifier one false log under the union's rules, and under the first that it lacks.
// Later rules that it knows come by an order, and not in an opening, so a rogue's run tries those.
func (u *union) versions(*rand.Rand) {
	const foundingRules = 10
	lacked := u.newestRules() + 1
	_, known := u.verify(u.write("forged", u.forge(foundingRules)))
	said, unknown := u.verify(u.write("forged", u.forge(lacked)))
	u.verdict(known == guilty && unknown == undecided && strings.Contains(said, "rules"), "R2 unknown rules convict nobody",
		"exit %d under version %d, and %d under %d", known, foundingRules, unknown, lacked)
}
