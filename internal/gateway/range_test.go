package gateway_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
)

func (d door) put(key, value string) uint64 {
	d.Helper()
	revision, _ := front.ParseETag(d.want(200, "PUT", gateway.KeyPath+url.PathEscape(key), value).header.Get("ETag"))
	return revision
}

func (d door) listing(format string, args ...any) (l gateway.Listing) {
	d.Helper()
	must(0, json.Unmarshal([]byte(d.want(200, "GET", gateway.RangePath+"?"+fmt.Sprintf(format, args...), "").body), &l))
	return l
}

func (d door) snapshot() uint64 {
	var cut gateway.Snapshot
	must(0, json.Unmarshal([]byte(d.want(200, "POST", gateway.SnapshotPath, "").body), &cut))
	return cut.Revision
}

func pairs(records []gateway.Record) (text string) {
	for _, r := range records {
		if text += string(r.Key()); r.Deleted {
			text += " deleted;"
		} else {
			text += fmt.Sprintf("=%.8s;", r.Bytes())
		}
	}
	return text
}

func secrets(d *charter.Draft) {
	all := []string{"f1", "f2"}
	d.Access = []charter.Rule{{Prefix: "", Read: all, Write: all}, {Prefix: "h/secret/", Read: all[:1], Write: all[:1]}}
}

func TestRanges(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, secrets)
	t.Run("over HTTP", func(t *testing.T) { rangesOverHTTP(door{t, g}, door{t, open(t, u.config(t, "c2"))}) })
	t.Run("bad requests", func(t *testing.T) { badRanges(door{t, g}) })
	t.Run("over etcd's API", func(t *testing.T) { rangesOverEtcd(door{t, g}, dial(t, g, nil)) })
	t.Run("at the revision of Node's get", func(t *testing.T) { nodesGetMovesTheClock(t, g) })
	t.Run("of several pages", func(t *testing.T) { rangesOfSeveralPages(t, dial(t, g, nil)) })
}

func rangesOverHTTP(d, other door) {
	for _, key := range []string{"h/c", "h/\xff", "h/a", "h/b", "h0"} {
		d.put(key, key[1:])
	}
	cut := d.snapshot()
	if later := d.put("h/a", ""); later <= cut {
		d.Errorf("a write after the snapshot %d has revision %d", cut, later)
	}
	d.put("h/secret/1", "s")
	d.want(200, "DELETE", "/v1/kv/h/b", "")
	first, second := d.listing("prefix=h/&after=&limit=2&revision=%d", cut), d.listing("prefix=h/&after=h/b&limit=2&revision=%d", cut)
	if pairs(first.Records) != "h/a=/a;h/b=/b;" || !first.More || pairs(second.Records) != "h/c=/c;h/\xff=/\xff;" || second.More || second.Revision != cut {
		d.Errorf("at the snapshot: %+v, and then %+v", first, second)
	}
	now := d.listing("prefix=h/")
	if a := now.Records[0]; pairs(now.Records) != "h/a=;h/c=/c;h/secret/1=s;h/\xff=/\xff;" || a.Text == nil || a.Version != 2 || a.Writer != "c1" || a.Created > cut {
		d.Errorf("now: %+v", now)
	}
	if keys := other.listing("prefix=h/&keys_only=true&readable=true"); pairs(keys.Records) != "h/a=;h/c=;h/\xff=;" {
		d.Errorf("the keys that another firm may read: %+v", keys)
	}
	other.want(403, "GET", "/v1/range?prefix=h/", "")
	other.want(403, "GET", fmt.Sprint("/v1/kv/h/secret/1?revision=", now.Revision), "")
	other.denied(etcd.OpGet("h/", etcd.WithPrefix()), etcd.OpGet("h/", etcd.WithPrefix(), etcd.WithCountOnly()))
	old := d.want(200, "GET", fmt.Sprint("/v1/kv/h/b?revision=", cut), "")
	if old.body != "/b" || old.header.Get("ETag") != front.ETag(first.Records[1].Revision) {
		d.Errorf("a deleted key, at the snapshot: %+v", old)
	}
	d.want(404, "GET", fmt.Sprint("/v1/kv/h/secret/1?revision=", cut), "")
	if beyond := d.listing("prefix=h/&after=i"); len(beyond.Records) > 0 || beyond.More {
		d.Errorf("after the prefix's end: %+v", beyond)
	}
}

func badRanges(d door) {
	future := fmt.Sprint("revision=", d.snapshot()+uint64(time.Hour))
	for _, query := range []string{"limit=0", "limit=10001", "limit=", "revision=", "revision=0", "revision=3.2e16", "revision=-1", future, "keys_only=1", "prefx=a", "prefix=a&prefix=b"} {
		d.want(400, "GET", "/v1/range?"+query, "")
	}
	d.want(414, "GET", "/v1/range?prefix="+strings.Repeat("k", reference.MaxKey+1), "")
	d.want(400, "GET", "/v1/kv/k?"+future, "")
	d.want(400, "GET", "/v1/kv/k?revision=1", "", "If-Match", "1")
	d.want(400, "PUT", "/v1/kv/k?revision=1", "v")
	d.want(400, "DELETE", "/v1/kv/k?revision=1", "")
	d.want(400, "POST", "/v1/snapshot?prefix=a", "")
	d.want(400, "GET", "/v1/watch?after=", "")
}

func summary(got *etcd.GetResponse) string {
	text := ""
	for _, kv := range got.Kvs {
		text += fmt.Sprintf("%s=%.1s ", kv.Key[2:], kv.Value)
	}
	return fmt.Sprint(text, got.Count, got.More)
}

func rangesOverEtcd(t door, c *etcd.Client) {
	var revisions []int64
	for _, write := range []string{"b1", "a4", "d2", "c3", "b5"} {
		revisions = append(revisions, must(c.Put(t.Context(), "z/"+write[:1], write[1:])).Header.Revision)
		t.snapshot() // so that the next write has a higher revision
	}
	all := etcd.WithRange("z0")
	for want, options := range map[string][]etcd.OpOption{
		"a=4 b=5 c=3 d=2 4 false": {etcd.WithFromKey()},
		"a=4 b=5 2 false":         {etcd.WithRange("z/c"), etcd.WithLimit(2)},
		"a=4 b=5 c=3 4 true":      {all, etcd.WithLimit(3)},
		"a=4 b=1 2 false":         {all, etcd.WithRev(revisions[1])},
		"a=4 1 false":             {etcd.WithRev(revisions[1])},
		"0 false":                 {etcd.WithRev(revisions[1] - 1)},
		"4 false":                 {all, etcd.WithCountOnly(), etcd.WithLimit(1)},
		"d=2 4 true":              {all, etcd.WithSort(etcd.SortByKey, etcd.SortDescend), etcd.WithLimit(1)},
		"d= c= a= b= 4 false":     {all, etcd.WithSort(etcd.SortByValue, etcd.SortAscend), etcd.WithKeysOnly()},
		"b=5 4 true":              {all, etcd.WithSort(etcd.SortByVersion, etcd.SortDescend), etcd.WithLimit(1)},
		"c=3 4 false":             {all, etcd.WithMinModRev(revisions[3]), etcd.WithMaxModRev(revisions[3])},
	} {
		if got := summary(must(c.Get(t.Context(), "z/a", options...))); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if _, err := c.Get(t.Context(), "z/a", etcd.WithRev(revisions[0]+int64(time.Hour))); !errors.Is(err, rpctypes.ErrFutureRev) {
		t.Errorf("in the future: %v", err)
	}
}

func rangesOfSeveralPages(t *testing.T, c *etcd.Client) {
	for _, name := range "abcdef" {
		must(c.Put(t.Context(), "p/"+string(name), strings.Repeat(string(name), reference.MaxValue)))
	}
	for want, option := range map[string]etcd.OpOption{
		"a=a b=b c=c d=d e=e 6 true": etcd.WithSerializable(), "f=f e=e d=d c=c b=b 6 true": etcd.WithSort(etcd.SortByKey, etcd.SortDescend),
	} {
		if got := summary(must(c.Get(t.Context(), "p/", etcd.WithPrefix(), etcd.WithLimit(5), option))); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func nodesGetMovesTheClock(t *testing.T, g *gateway.Gateway) {
	conn := must(grpc.NewClient(g.EtcdAddress(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-node-js/1.12")))
	defer conn.Close()
	before := int64(0)
	for range 5 {
		now := must(pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("idle")})).Header.Revision
		if now <= before {
			t.Errorf("a get at revision %d was followed by one at %d", before, now)
		}
		before = now
	}
}
