package transfer_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A memoryUnion answers an import's calls as a gateway would, with no servers. So it is quick, and can be restored to any moment.
type memoryUnion struct {
	*charter.Charter
	keys      map[string][]*memoryVersion // oldest first
	revisions []uint64                    // of each shard
	clock     uint64
}

type memoryVersion struct {
	replica.Version
	value []byte
}

func newMemoryUnion(c *charter.Charter) *memoryUnion {
	return &memoryUnion{Charter: c, keys: map[string][]*memoryVersion{}, revisions: make([]uint64, c.Shards())}
}

// shardOf leaves the exported union out of a bookmark's name, since its hash differs from one run to the next.
func (u *memoryUnion) shardOf(key string) charter.Shard {
	if strings.HasPrefix(key, ".imported/from/") {
		key = path.Base(key)
	}
	return u.ShardOf(wire.Sum([]byte(key)))
}

// newest returns a delete at revision 0 for a key that was never written.
func (u *memoryUnion) newest(key string) *memoryVersion {
	if versions := u.keys[key]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return &memoryVersion{Version: replica.Version{Write: replica.Request{Op: replica.Delete}}}
}

// apply returns the version that a write makes, or nil.
func (u *memoryUnion) apply(q replica.Request, value []byte) *memoryVersion {
	key := string(q.Key)
	last, revision := u.newest(key), &u.revisions[u.shardOf(key)]
	*revision++
	if exists := last.Write.Op == replica.Put; !q.MayFollow(last.Revision, exists) || !exists && q.Op == replica.Delete {
		return nil
	}
	u.clock++
	q.Time = u.clock
	v := &memoryVersion{replica.Version{Revision: *revision, Write: q}, value}
	if last.Revision != 0 {
		v.OfKey, v.OfShard = last.Link(), last.Link()
	}
	u.keys[key] = append(u.keys[key], v)
	return v
}

// request returns a client's put, or its delete if the value is empty.
func (u *memoryUnion) request(client, key string, value []byte) replica.Request {
	if len(value) == 0 {
		return replica.Request{Op: replica.Delete, Client: u.Named(client).ID, Key: []byte(key)}
	}
	return replica.Request{Op: replica.Put, Client: u.Named(client).ID, Key: []byte(key), Value: wire.Sum(value), Size: uint32(len(value))}
}

// restore takes each shard back to a revision.
func (u *memoryUnion) restore(revisions []uint64) {
	for key, versions := range u.keys {
		u.keys[key] = slices.DeleteFunc(versions, func(v *memoryVersion) bool { return v.Revision > revisions[u.shardOf(key)] })
	}
	u.revisions, u.Charter = revisions, chartertest.Amended(u.Charter, u.Waiver(0, u.Seats(0)))
}

// serve answers a call through a client's gateway, and returns the version that it has made, if any.
func (u *memoryUnion) serve(client string, r *http.Request) (answer *http.Response, made *memoryVersion) {
	w := httptest.NewRecorder()
	var shard charter.Shard
	if key, ok := strings.CutPrefix(r.URL.Path, gateway.KeyPath); ok && r.Method == http.MethodGet {
		u.serveGet(w, key)
	} else if ok {
		made = u.serveWrite(w, r, client, key)
	} else if key, ok := strings.CutPrefix(r.URL.Path, gateway.HistoryPath); ok {
		u.serveHistory(w, r, key)
	} else if _, err := fmt.Sscanf(r.URL.Path, "/v1/shards/%d/heads", &shard); err == nil {
		must(w.Write(u.heads(client, shard)))
	} else if r.URL.Path == "/v1/charter" {
		must(w.Write(u.File()))
	} else { // the status, or what is settled
		must(0, json.NewEncoder(w).Encode(map[string]string{"client": client}))
	}
	return w.Result(), made
}

func refuse(w http.ResponseWriter, code int, outcome gateway.Outcome) {
	w.WriteHeader(code)
	must(0, json.NewEncoder(w).Encode(gateway.Problem{Outcome: outcome}))
}

func (u *memoryUnion) serveGet(w http.ResponseWriter, key string) {
	v := u.newest(key)
	if v.Write.Op == replica.Delete {
		refuse(w, http.StatusNotFound, gateway.Absent)
		return
	}
	w.Header().Set("ETag", gateway.ETag(v.Revision))
	w.Header().Set(gateway.WriterHeader, u.Member(v.Write.Client).Name)
	must(w.Write(v.value))
}

func (u *memoryUnion) serveWrite(w http.ResponseWriter, r *http.Request, client, key string) *memoryVersion {
	value := must(io.ReadAll(r.Body))
	q := u.request(client, key, value)
	q.Expect, q.If = gateway.ParseETag(r.Header.Get("If-Match"))
	made := u.apply(q, value)
	if made != nil {
		w.Header().Set("ETag", gateway.ETag(made.Revision))
		return made
	}
	reply := replica.Reply{Request: q, Status: replica.Conflict, Index: u.revisions[u.shardOf(key)]}
	w.Header().Set(gateway.ReceiptHeader, base64.StdEncoding.EncodeToString(evidence.Encode(u.Union(), unsigned(&reply))))
	refuse(w, http.StatusPreconditionFailed, gateway.Conflict)
	return nil
}

func unsigned(reply *replica.Reply) *evidence.Receipt {
	return &evidence.Receipt{Entry: reply.Append(nil), Authenticator: chain.Authenticator{Position: 1}}
}

func (u *memoryUnion) serveHistory(w http.ResponseWriter, r *http.Request, key string) {
	read := replica.Request{Op: replica.Get, Heads: true, Client: u.Clients()[0], Key: []byte(key)}
	reply := replica.Reply{Request: read, Status: replica.OK, Heads: new(replica.Heads), Index: u.revisions[u.shardOf(key)], Waiver: uint32(u.Roster(0).Waiver())}
	history := evidence.History{Receipt: unsigned(&reply)}
	var page gateway.Page
	limit := must(strconv.Atoi(r.URL.Query().Get("limit")))
	for _, v := range slices.Backward(u.keys[key]) {
		if len(page.Writes) == limit {
			page.Next = "more"
			break
		}
		history.Versions, page.Writes = append(history.Versions, &v.Version), append(page.Writes, evidence.Show(u.Charter, &v.Version))
	}
	if r.URL.Query().Has("format") {
		must(0, json.NewEncoder(w).Encode(page))
	} else {
		must(w.Write(evidence.Encode(u.Union(), &history)))
	}
}

func (u *memoryUnion) heads(client string, shard charter.Shard) []byte {
	read := replica.Request{Op: replica.Get, Heads: true, Client: u.Named(client).ID, Key: []byte("k")}
	for u.shardOf(string(read.Key)) != shard {
		read.Key = append(read.Key, 'k')
	}
	return evidence.Encode(u.Union(), signedByTwo(u.Charter, shard, &replica.Reply{Request: read, Status: replica.OK, Heads: new(replica.Heads), Index: u.revisions[shard]}))
}

// signedByTwo returns the receipt of a reply that no replica has worked out.
func signedByTwo(c *charter.Charter, shard charter.Shard, reply *replica.Reply) *evidence.Receipt {
	sign := func(id charter.ID, entry []byte) chain.Authenticator {
		return chain.Signer{Member: id, Union: c.Union(), Key: chartertest.KeyOf(c, id)}.Authenticate(chain.Stream{Server: id, Shard: shard}, 9, wire.Hash{}, wire.Sum(entry))
	}
	receipt := &evidence.Receipt{Entry: reply.Append(nil)}
	ack := (&replica.Message{Type: replica.RoundAck, Results: receipt.Path.Root(replica.ResultLeaf(receipt.Entry))}).Append(nil)
	receipt.Authenticator, receipt.Ack = sign(c.Seats(shard)[0], receipt.Entry), &evidence.Ack{Entry: ack, Authenticator: sign(c.Seats(shard)[1], ack)}
	return receipt
}
