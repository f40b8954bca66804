package gateway_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// The caller knows the name of the account, and not that of the other hidden key. All three keys are in one shard.
const account, unnamed, ownKey = "hid/{t}account", "hid/{t}takeover", "own/{t}k"

// A probe is a call, and returns all that its caller is told.
type probe struct {
	name string
	call func() string
}

func (p *program) httpProbes() (probes []probe) {
	add := func(line string, headers ...string) {
		probes = append(probes, probe{fmt.Sprint(line, headers), func() string { return fmt.Sprint(p.ask(line, headers...)) }})
	}
	for _, pattern := range p.Routes() {
		if !strings.Contains(pattern, gateway.WatchPath) {
			add(strings.NewReplacer("{$}", "", "{", "", "}", "").Replace(pattern))
		}
	}
	for _, key := range []string{url.PathEscape(account), url.PathEscape(ownKey)} {
		for _, line := range []string{"GET /v1/kv/%s", "HEAD /v1/kv/%s", "PUT /v1/kv/%s 7", "PUT /v1/kv/%s ", "DELETE /v1/kv/%s"} {
			add(fmt.Sprintf(line, key))
			add(fmt.Sprintf(line, key), "If-None-Match", "*")
			add(fmt.Sprintf(line, key), "If-Match", `"5"`)
		}
		add("GET /v1/history/" + key)
		add("GET /v1/receipts/" + key)
	}
	add("GET /v1/range?prefix=hid/")
	add("GET /v1/range?prefix=own/&after=hid/")
	add(`POST /v1/transfers {"transfers": [{"record": "own/paid", "from": "` + ownKey + `", "to": "` + account + `", "amount": "1"}]}`)
	for shard := range 2 {
		for _, spans := range []reference.Spans{nil, {reference.Prefix([]byte("own/"))}} {
			for _, changes := range []bool{false, true} {
				for _, kind := range []string{"page", "keys"} {
					probes = append(probes, probe{fmt.Sprint(kind, shard, spans, changes), func() string {
						now := must(p.etcd.Put(p.Context(), ownKey, "5")).Header.Revision
						query := reference.Query{Spans: spans, After: uint64(now) - 1e6, Through: uint64(now), Changes: changes}
						return fmt.Sprint(p.ask(fmt.Sprintf("POST /v1/shards/%d/%s %s", shard, kind, wire.AppendBytes(query.Append(nil), nil))))
					}})
				}
			}
		}
	}
	names := strings.NewReplacer("HID", account, "OWN", ownKey)
	for _, guard := range []string{
		``, `{"key": "HID", "create_revision": "0"}`, `{"key": "HID", "mod_revision": "5", "is": "!="}`, `{"key": "HID", "version": "1"}`,
		`{"key": "HID", "value": "1"}`, `{"key": "OWN", "value": "5"}, {"key": "HID", "create_revision": "0", "is": ">"}`,
	} {
		for _, action := range []string{`{"get": "OWN"}`, `{"get": "HID"}`, `{"put": "OWN", "value": "5"}`, `{"put": "HID", "value": "7"}`, `{"delete": "HID"}`, `{"add": "HID", "by": "1"}`} {
			txn := names.Replace(fmt.Sprintf(`{"if": [%s], "then": [%s], "else": [{"get": "OWN"}]}`, guard, action))
			add("POST /v1/txn " + txn)
			add("POST /v1/consent " + txn)
		}
	}
	return probes
}

func (p *program) etcdProbes(lease *int64) (probes []probe) {
	add := func(method string, reply proto.Message, request func() proto.Message) {
		probes = append(probes, probe{fmt.Sprint(method, request()), func() string {
			var trailer metadata.MD
			proto.Reset(reply)
			ctx := metadata.AppendToOutgoingContext(p.Context(), gateway.ReceiptMetadata, "true")
			err := p.etcd.ActiveConnection().Invoke(ctx, method, request(), reply, grpc.Trailer(&trailer))
			return fmt.Sprint(reply, err, trailer)
		}})
	}
	add(pb.Lease_LeaseLeases_FullMethodName, new(pb.LeaseLeasesResponse), func() proto.Message { return new(pb.LeaseLeasesRequest) })
	add(pb.Lease_LeaseRevoke_FullMethodName, new(pb.LeaseRevokeResponse), func() proto.Message { return &pb.LeaseRevokeRequest{ID: *lease} })
	add(pb.Lease_LeaseTimeToLive_FullMethodName, new(pb.LeaseTimeToLiveResponse), func() proto.Message { return &pb.LeaseTimeToLiveRequest{ID: *lease, Keys: true} })
	hidden, own := []byte(account), []byte(ownKey)
	put := func(q *pb.PutRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: q}}
	}
	remove := func(q *pb.DeleteRangeRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: q}}
	}
	get := func(q *pb.RangeRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: q}}
	}
	exists := &pb.Compare{Key: hidden, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER}
	byValue := &pb.Compare{Key: own, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("5")}}
	for _, guards := range [][]*pb.Compare{nil, {exists}, {{Key: hidden, Target: pb.Compare_CREATE}}, {byValue, exists}, {{Key: hidden, Target: pb.Compare_LEASE}}} {
		for _, op := range []*pb.RequestOp{
			get(&pb.RangeRequest{Key: own}), get(&pb.RangeRequest{Key: []byte("own/"), RangeEnd: []byte("own0")}), get(&pb.RangeRequest{Key: hidden, CountOnly: true}),
			put(&pb.PutRequest{Key: hidden}), put(&pb.PutRequest{Key: hidden, PrevKv: true}), put(&pb.PutRequest{Key: hidden, IgnoreValue: true}),
			put(&pb.PutRequest{Key: hidden, IgnoreLease: true}), put(&pb.PutRequest{Key: own, IgnoreValue: true}),
			remove(&pb.DeleteRangeRequest{Key: hidden}), remove(&pb.DeleteRangeRequest{Key: []byte("hid/"), RangeEnd: []byte("hid0")}),
		} {
			add(pb.KV_Txn_FullMethodName, new(pb.TxnResponse), func() proto.Message { return &pb.TxnRequest{Compare: guards, Success: []*pb.RequestOp{op}} })
		}
	}
	return append(probes, probe{"a watch", func() string {
		ctx, cancel := context.WithCancel(p.Context())
		defer cancel()
		return fmt.Sprint(<-p.etcd.Watch(ctx, "hid/", etcd.WithPrefix(), etcd.WithRev(1)))
	}})
}

var longBase64 = regexp.MustCompile(`[A-Za-z0-9+/]{100,}`)

// withReceipts adds the bytes of the receipts and consents in a text.
func withReceipts(told string) string {
	for _, text := range longBase64.FindAllString(told, -1) {
		decoded, _ := base64.RawStdEncoding.DecodeString(text)
		told += string(decoded)
	}
	return told
}

// `audit` is left out, as it is the right to see receipts of any key.
func TestNoCallTellsWhatThePolicyHides(t *testing.T) {
	t.Parallel()
	const own = `"read": ["own/"], `
	for _, granted := range []string{
		own + `"write": ["own/", "hid/"]`, own + `"write": ["own/"], "create": ["hid/"]`, own + `"write": ["own/"], "add": ["hid/"]`,
		own + `"write": ["own/"], "may": ["leases"]`, own + `"write": ["own/"], "may": ["status"]`, own + `"write": ["own/"], "may": ["amend"]`,
	} {
		t.Run(granted, func(t *testing.T) {
			t.Parallel()
			u, g := serving(t, 2)
			p, owner, reader, ctx := newProgram(t, u, granted), dial(t, g, nil), u.Client("c2"), t.Context()
			var lease int64
			var hidden *client.Result
			hide := func() {
				lease = int64(must(owner.Grant(ctx, anHour)).ID)
				must(owner.Txn(ctx).Then(etcd.OpPut(account, "4815162342108"), etcd.OpPut(unnamed, "", etcd.WithLease(etcd.LeaseID(lease)))).Commit())
				must(owner.Put(ctx, ownKey, "5")) // so that the shard's clock is not the hidden revision
				hidden = must(reader.Do(ctx, client.Op{Kind: client.Get, Key: []byte(account)}))
			}
			hide()
			for _, probe := range slices.Concat(p.httpProbes(), p.etcdProbes(&lease)) {
				told, digest := withReceipts(probe.call()), reference.NewValue(hidden.Salt, hidden.Value).Digest()
				secrets := map[string]string{"name": "takeover", "value": "481516234210", "salt": string(hidden.Salt[:]), "digest": string(digest[:])}
				isChanged := must(reader.Do(ctx, client.Op{Kind: client.Get, Key: []byte(account)})).Revision != hidden.Revision
				if !isChanged && strings.Contains(probe.name, "account") { // any other answer may have that revision as a time
					secrets["revision"], secrets["encoded revision"] = fmt.Sprint(hidden.Revision), string(wire.AppendUint(nil, hidden.Revision))
				}
				for _, what := range slices.Sorted(maps.Keys(secrets)) {
					if strings.Contains(told, secrets[what]) {
						t.Errorf("%s tells the hidden %s", probe.name, what)
					}
				}
				if isChanged || strings.Contains(probe.name, "Revoke") {
					hide()
				}
			}
		})
	}
}

func TestAReceiptIsWithheldOnlyIfItShowsAHiddenRecord(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	door{t, g}.want(200, "POST", gateway.TxnPath, `{"then": [{"put": "own/cash", "value": "5"}, {"put": "hid/cash", "value": "5"}]}`)
	p := newProgram(t, u, `"read": ["own/"], "add": [""]`)
	for txn, want := range map[string]bool{
		`{"if": [{"key": "hid/cash", "create_revision": "0", "is": ">"}], "then": [{"add": "hid/cash", "by": "1"}, {"get": "own/cash"}]}`: true,
		`{"if": [{"key": "own/cash", "value": "5"}], "then": [{"add": "hid/cash", "by": "1"}]}`:                                           true,
		`{"if": [{"key": "hid/cash", "create_revision": "0", "is": ">"}]}`:                                                                false,
	} {
		var got response
		// If a third member is late, the shard votes on a transaction that only reads. A vote shows no record, so its receipt is given.
		eventually(t, "no shard votes on a transaction that only reads", func() bool {
			got = p.ask("POST /v1/txn " + txn)
			var answer gateway.TxnAnswer
			must(0, json.Unmarshal([]byte(got.body), &answer))
			receipt, _ := evidence.Decode(u.Charter.Union(), answer.Receipt)
			_, isVote := receipt.(*evidence.TxnReceipt)
			return want || !isVote
		})
		if got.code != 200 || strings.Contains(got.body, `"receipt"`) != want {
			t.Errorf("%s: got %d %.200s", txn, got.code, got.body)
		}
	}
}
