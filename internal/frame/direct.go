package frame

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A receipt in two hops. A client tells a shard's replicas the name of its inbox, and puts that in its calls.
// The leader passes the names on beside its claim. A follower sends each client its results beside the
// acknowledgement, and tells the leader that it has. Only the claim and the acknowledgement are signed.

// An Inbox tells apart the processes of one client. In a call, zero asks the leader itself to answer.
type Inbox uint32

// Listen says that results for an inbox may be sent on this connection.
type Listen struct{ Inbox Inbox }

func (*Listen) kind() kind                         { return kindListen }
func (f *Listen) append(b []byte, _ *coder) []byte { return wire.AppendUint(b, uint32(f.Inbox)) }
func (f *Listen) read(r *wire.Reader, _ *coder)    { f.Inbox = Inbox(r.Uint32()) }

// Direct is what a follower gives a client beside an acknowledgement. Once decoded, each result has a receipt.
type Direct struct {
	Claim   *evidence.Ack
	Results []Result
}

// A Result is a reply that is in no stream yet.
type Result struct {
	Entry  []byte
	Values [][]byte
	Path   chain.Path // to the root in the claim

	// Decoding sets these, as for an Item.
	Reply *replica.Reply
	Whole bool
}

func (d *Direct) size() int {
	n := 640
	for i := range d.Results {
		n += 32*len(d.Results[i].Path.Siblings) + len(d.Results[i].Entry) + 8
		for _, value := range d.Results[i].Values {
			n += len(value)
		}
	}
	return n
}

// ClaimFor returns the index of the claim on the results that message i brings, or -1. A round is its own
// claim. An append holds other clients' writes, so its claim is the item before it.
func (f *Parcel) ClaimFor(i int) int {
	m := f.Items[i].Message
	if m.IsClaim() {
		return i
	}
	if m.Type == replica.Append && i > 0 {
		if claim := f.Items[i-1].Message; claim != nil && claim.IsClaim() && claim.Results == m.Results && len(f.Items[i-1].Entry) <= evidence.MaxAck {
			return i - 1
		}
	}
	return -1
}

// What follows an acknowledgement.
const (
	notAnswered = iota
	answered
	withResults
)

func typeOf(entry []byte) replica.Type {
	if len(entry) < 2 || replica.KindOf(entry) != replica.KindMessage {
		return 0
	}
	return replica.Type(entry[1])
}

// appendDirect appends what goes beside a claim or an acknowledgement, and counts the signatures in it.
func (c *ackCoder) appendDirect(b []byte, item *Item, commitment *uint64) []byte {
	switch t := typeOf(item.Entry); {
	case t == replica.Round || t == replica.Claim:
		return wire.AppendList(b, item.Inboxes, func(inbox *Inbox, b []byte) []byte { return wire.AppendUint(b, uint32(*inbox)) })
	case !t.Acknowledges():
		return b
	case item.Direct == nil:
		return wire.AppendBool(b, item.Answered)
	}
	start := len(b)
	b = c.appendAck(append(b, withResults), item.Direct.Claim)
	*commitment += uint64(len(b) - start + len(item.Entry))
	return wire.AppendList(b, item.Direct.Results, func(result *Result, b []byte) []byte {
		b = wire.AppendStrings(wire.AppendBytes(b, result.Entry), result.Values)
		*commitment += uint64(32 * len(result.Path.Siblings))
		return result.Path.Append(b)
	})
}

func (c *ackCoder) readDirect(r *wire.Reader, item *Item, shard charter.Shard) {
	switch t := typeOf(item.Entry); {
	case t == replica.Round || t == replica.Claim:
		item.Inboxes = wire.ReadList(r, replica.MaxRequests, func(inbox *Inbox, r *wire.Reader) { *inbox = Inbox(r.Uint32()) })
	case t.Acknowledges():
		form := r.UintBelow(withResults + 1)
		if item.Answered = form == answered; form != withResults {
			return
		}
		item.Direct = &Direct{Claim: c.readShared(r, shard)}
		item.Direct.Results = wire.ReadList(r, replica.MaxRequests, func(result *Result, r *wire.Reader) {
			result.Entry = slices.Clone(r.Bytes(evidence.MaxReply))
			result.Values = r.Strings(1, replica.MaxValue)
			result.Path.Read(r)
		})
	}
}

// checkDirect makes the checks of [evidence.Receipt.Check] for the results beside an acknowledgement, whose seal is checked.
func (f *Parcel) checkDirect(r *wire.Reader, i int, checker *chain.Checker) {
	item := &f.Items[i]
	if item.Direct.Claim == nil {
		r.Fail("results with no claim")
		return
	}
	ack, err := replica.ParseMessage(item.Entry)
	if err == nil {
		err = item.Direct.Claim.CheckClaim(checker, ack, f.Seal.Stream(i), f.Seal.Points[i].Position)
	}
	for k := 0; k < len(item.Direct.Results) && err == nil; k++ {
		result := &item.Direct.Results[k]
		reply := Item{Entry: result.Entry, Values: result.Values}
		if reply.readReply(); reply.Reply == nil || result.Path.Root(replica.ResultLeaf(result.Entry)) != ack.Results {
			r.Fail("a result that its claim does not cover")
		}
		result.Reply, result.Whole = reply.Reply, reply.Whole
	}
	must(r, func() error { return err })
}
