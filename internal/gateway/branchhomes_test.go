package gateway_test

import (
	"errors"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// issuesOrMoves issues 5 to usd/b while z is 1, and otherwise moves 5 to usd/a. Its lowest key is the sum of issues.
const issuesOrMoves = `{"if": [{"key": "z", "value": "1"}, {"key": "issued:usd/", "is": "!=", "value": "x"}],
	"then": [{"add": "usd/b", "by": "5"}], "else": [{"add": "usd/reserve", "by": "-5"}, {"add": "usd/a", "by": "5"}]}`

func withDollars(t *testing.T, rules func(*charter.Draft)) (union, door) {
	everyone := []string{charter.Everyone}
	book := charter.Rule{Prefix: "usd/", Balanced: true, Issuers: []string{"f1"}, Read: everyone, Write: everyone}
	u, g := serving(t, 4, rules, func(d *charter.Draft) { d.Access = []charter.Rule{book} })
	d := door{t, g}
	d.txn("then", `{"then": [{"put": "usd/a", "value": "0"}, {"put": "usd/b", "value": "0"}, {"put": "usd/reserve", "value": "0"}]}`)
	d.txn("then", `{"then": [{"add": "usd/reserve", "by": "1000"}]}`)
	return u, d
}

// tryOfEad48d02 returns what that release's gateway sends to take a branch of issuesOrMoves, but for its conditions.
func tryOfEad48d02(branch client.Branch, name string) client.Txn {
	add := func(key string, by int64) client.Action {
		return client.Action{Kind: client.Add, Key: []byte(key), By: by, Floor: reference.NoFloor}
	}
	request := client.Txn{
		If: []client.Compare{
			{Key: []byte("z"), Target: client.Value, Value: []byte("1")},
			{Key: []byte("issued:usd/"), Target: client.Value, Relation: client.NotEqual, Value: []byte("x")},
		},
		Then: []client.Action{add("usd/b", 5)},
		Else: []client.Action{add("usd/reserve", -5), add("usd/a", 5)},
	}
	terms := wire.Sum(request.Terms())
	try := client.Txn{Then: request.Actions(branch), IdempotencyKey: name, IdempotencyBody: append(terms[:], byte(branch))}
	for _, c := range request.If {
		try.If = append(try.If, client.Compare{Key: c.Key, Relation: client.NotEqual, Number: -1})
		try.Else = append(try.Else, client.Action{Kind: client.Get, Key: c.Key})
	}
	return try
}

func TestEachBranchOfAnIssueIsFoundWhereTheLastReleaseStoresIt(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) {
		u, d := withDollars(t, rules)
		old := u.Client("c5")
		for branch, z := range map[client.Branch][2]string{client.Then: {"1", "0"}, client.Else: {"0", "1"}} {
			newFirst, oldFirst := fmt.Sprint("new ", branch), fmt.Sprint("old ", branch)
			d.want(200, "PUT", "/v1/kv/z", z[0])
			revisions := map[string]uint64{
				newFirst: d.txn(branch.String(), issuesOrMoves, gateway.IdempotencyHeader, newFirst).Revision,
				oldFirst: must(old.Txn(labtest.Context(t), tryOfEad48d02(branch, oldFirst))).Revision,
			}
			for _, value := range z {
				d.want(200, "PUT", "/v1/kv/z", value)
				for name, revision := range revisions {
					if again := d.txn(branch.String(), issuesOrMoves, gateway.IdempotencyHeader, name); !again.Repeated || again.Revision != revision {
						t.Errorf("%s happened at %d, and its repeat at %d", name, revision, again.Revision)
					}
				}
			}
		}
		d.holds("usd/a", "10")
		d.holds("usd/b", "10")
	})
}

// A gateway of ead48d02 looks only with the sum of issues, and where it would itself store the branch that it chooses.
func TestTheLastReleaseFindsThisOnesIssue(t *testing.T) {
	knownbug.Open(t, "ead48d02's gateway repeats an issue", "finds no earlier copy")
	u, d := withDollars(t, underFifthRules)
	d.want(200, "PUT", "/v1/kv/z", "1")
	d.txn("then", issuesOrMoves, gateway.IdempotencyHeader, "one")
	if again, err := u.Client("c5").Txn(labtest.Context(t), tryOfEad48d02(client.Then, "one")); err == nil && !again.Repeated {
		t.Error("the last release finds no earlier copy, and issues again")
	}
}

// Two copies that race to different branches meet only if those have one home. Each branch here names a key that the other does not.
func TestBothBranchesOfAnIssueAreStoredInOnePlace(t *testing.T) {
	u, d := withDollars(t, underFifthRules)
	for _, z := range []string{"1", "0"} {
		d.want(200, "PUT", "/v1/kv/z", z)
		d.want(200, "POST", gateway.TxnPath, issuesOrMoves, gateway.IdempotencyHeader, z)
		if _, err := u.Client("c5").Txn(labtest.Context(t), session.Claim([]byte("usd/a"), z, []byte("other"))); !errors.Is(err, client.ErrReused) {
			t.Errorf("with z at %s, a claim at the request's home gives %v", z, err)
		}
	}
}
