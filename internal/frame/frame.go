// Package frame is what members of a union say to each other over connections.
//
// A frame is one byte for its type and then its fields, in the encoding of
// package wire. [Decode] also makes every check that needs no state, signatures
// and digests included, so that this work is done before a frame reaches the goroutine
// that handles it, which can then believe it. A frame must not change once sent.
package frame

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A Frame is one of this package's pointer types.
type Frame interface {
	kind() kind
	append(b []byte, c *coder) []byte
	read(r *wire.Reader, c *coder)
}

// An Outgoing frame has its receiver.
type Outgoing struct {
	To    transport.Peer
	Frame Frame
}

type kind byte

const (
	kindRequests kind = iota
	kindParcel
	kindPing
	kindStatusAsk
	kindStatus
	kindReport
	kindVerdicts
	kindReceipts
	kindEvidence
	kindSummary
	kindWant
	kindTip
	kindHeadAsk
	kindSnapshotAsk
	kindSnapshotPart
	kindValueAsk
	kindValue
	kindBusy
	kindCharterAsk
	kindNews
	kindInvite
	kindProgress
	kindConsent
	kindFeedAsk
	kindSegmentAsk
	kindSegment
	kindReminder
	kindCertificates
	kindRelay
	kindRelayed
	kindApprovalAsk
	kindBackfillAsk
	kindBackfill
	kindVersionsAsk
	kindDiscardedAsk
	kindVersions
	kindPageAsk
	kindPage
	kindHoldingAsk
	kindHolding
	kindStridesAsk
	kindStrides
	kindAttestationAsk
	kindAttestation
	kindTrailAsk
	kindTrail
	kindPointAsk
	kindPointAnswer
	kindRosterAsk
	kindRosterAnswer
	kindPointStatement
	kindPrintsAsk
	kindPrints
	kindMoveAsk
	kindMoveAnswer
)

// class is where the bytes of a frame are counted, unless it says otherwise.
type class byte

const (
	data class = iota
	audit
	ping
)

var kinds = [...]struct {
	new   func() Frame
	class class
	lane  transport.Lane
}{
	kindRequests:     {func() Frame { return new(Requests) }, data, transport.Fast},
	kindParcel:       {func() Frame { return new(Parcel) }, data, transport.Fast},
	kindPing:         {func() Frame { return new(Ping) }, ping, transport.Fast},
	kindStatusAsk:    {func() Frame { return new(StatusAsk) }, ping, transport.Fast},
	kindStatus:       {func() Frame { return new(Status) }, ping, transport.Fast},
	kindReport:       {func() Frame { return new(Report) }, audit, transport.Fast},
	kindVerdicts:     {func() Frame { return new(Verdicts) }, audit, transport.Fast},
	kindReceipts:     {func() Frame { return new(Receipts) }, audit, transport.Bulk},
	kindEvidence:     {func() Frame { return new(Evidence) }, audit, transport.Bulk},
	kindSummary:      {func() Frame { return new(Summary) }, audit, transport.Fast},
	kindWant:         {func() Frame { return new(Want) }, audit, transport.Bulk},
	kindTip:          {func() Frame { return new(Tip) }, audit, transport.Fast},
	kindHeadAsk:      {func() Frame { return new(HeadAsk) }, audit, transport.Fast},
	kindSnapshotAsk:  {func() Frame { return new(SnapshotAsk) }, data, transport.Bulk},
	kindSnapshotPart: {func() Frame { return new(SnapshotPart) }, data, transport.Bulk},
	kindStridesAsk:   {func() Frame { return new(StridesAsk) }, data, transport.Bulk},
	kindStrides:      {func() Frame { return new(Strides) }, data, transport.Bulk},
	kindPointAsk:     {func() Frame { return new(PointAsk) }, data, transport.Fast},
	kindPointAnswer:  {func() Frame { return new(PointAnswer) }, data, transport.Fast},
	kindPrintsAsk:    {func() Frame { return new(PrintsAsk) }, data, transport.Bulk},
	kindPrints:       {func() Frame { return new(Prints) }, data, transport.Bulk},
	kindValueAsk:     {func() Frame { return new(ValueAsk) }, data, transport.Bulk},
	kindValue:        {func() Frame { return new(Value) }, data, transport.Bulk},
	kindBusy:         {func() Frame { return new(Busy) }, data, transport.Fast},
	kindCharterAsk:   {func() Frame { return new(CharterAsk) }, audit, transport.Fast},
	kindNews:         {func() Frame { return new(News) }, audit, transport.Fast},
	kindInvite:       {func() Frame { return new(Invite) }, audit, transport.Fast},
	kindHoldingAsk:   {func() Frame { return new(HoldingAsk) }, audit, transport.Fast},
	kindHolding:      {func() Frame { return new(Holding) }, audit, transport.Fast},
	kindProgress:     {func() Frame { return new(Progress) }, audit, transport.Fast},
	kindConsent:      {func() Frame { return new(Consent) }, audit, transport.Fast},
	kindFeedAsk:      {func() Frame { return new(FeedAsk) }, audit, transport.Fast},
	kindSegmentAsk:   {func() Frame { return new(SegmentAsk) }, audit, transport.Fast},
	kindSegment:      {func() Frame { return new(Segment) }, audit, transport.Bulk},
	kindApprovalAsk:  {func() Frame { return new(ApprovalAsk) }, audit, transport.Fast},
	kindRosterAsk:    {func() Frame { return new(RosterAsk) }, audit, transport.Fast},
	kindMoveAsk:      {func() Frame { return new(MoveAsk) }, audit, transport.Fast},
	kindMoveAnswer:   {func() Frame { return new(MoveAnswer) }, audit, transport.Fast},
	kindRosterAnswer: {func() Frame { return new(RosterAnswer) }, audit, transport.Fast},
	kindBackfillAsk:  {func() Frame { return new(BackfillAsk) }, audit, transport.Fast},
	kindBackfill:     {func() Frame { return new(Backfill) }, audit, transport.Bulk},
	kindTrailAsk:     {func() Frame { return new(TrailAsk) }, audit, transport.Fast},
	kindTrail:        {func() Frame { return new(Trail) }, audit, transport.Bulk},
	kindReminder:     {func() Frame { return new(Reminder) }, audit, transport.Fast},
	kindCertificates: {func() Frame { return new(Certificates) }, audit, transport.Fast},
	kindRelay:        {func() Frame { return new(Relay) }, data, transport.Fast},
	kindRelayed:      {func() Frame { return new(Relayed) }, data, transport.Fast},
	kindVersionsAsk:  {func() Frame { return new(VersionsAsk) }, data, transport.Bulk},
	kindDiscardedAsk: {func() Frame { return new(DiscardedAsk) }, data, transport.Bulk},
	kindPageAsk:      {func() Frame { return new(PageAsk) }, data, transport.Bulk},
	kindPage:         {func() Frame { return new(Page) }, data, transport.Bulk},
	kindVersions:     {func() Frame { return new(Versions) }, data, transport.Bulk},

	kindAttestationAsk: {func() Frame { return new(AttestationAsk) }, audit, transport.Fast},
	kindAttestation:    {func() Frame { return new(Attestation) }, audit, transport.Fast},
	kindPointStatement: {func() Frame { return new(PointStatement) }, data, transport.Fast},
}

// Lane returns the connection that a frame travels on.
func Lane(f Frame) transport.Lane { return kinds[f.kind()].lane }

// A coder is the context of one frame's encoding or decoding.
type coder struct {
	checker    *chain.Checker
	from, self charter.ID
	tally      transport.Tally // bytes that are not of the frame's own class
}

// must fails the decoding if a check did.
func must(r *wire.Reader, check func() error) {
	if r.Err() == nil {
		if err := check(); err != nil {
			r.Fail(err.Error())
		}
	}
}

// Size estimates the bytes of a frame that may hold many values or entries.
// For any other frame it is a small number.
func Size(f Frame) int {
	size := 128
	if s, ok := f.(interface{ size() int }); ok {
		size += s.size()
	}
	return size
}

// Encode returns a frame's bytes, and their count by class.
func Encode(checker *chain.Checker, f Frame) ([]byte, transport.Tally) {
	return Append(make([]byte, 0, Size(f)), checker, f)
}

// Append is Encode to the end of b.
func Append(b []byte, checker *chain.Checker, f Frame) ([]byte, transport.Tally) {
	c, start := coder{checker: checker}, len(b)
	b = f.append(append(b, byte(f.kind())), &c)
	own := [...]*uint64{data: &c.tally.Data, audit: &c.tally.Audit, ping: &c.tally.Ping}[kinds[f.kind()].class]
	*own += uint64(len(b)-start) - c.tally.Total()
	if p, ok := f.(*Parcel); ok && !p.CarriesEntry() {
		return b, transport.Tally{Audit: uint64(len(b) - start)}
	}
	return b, c.tally
}

// Decode returns the frame that the member from sent to self. The frame keeps b.
func Decode(checker *chain.Checker, from, self charter.ID, b []byte) (Frame, error) {
	if len(b) == 0 || int(b[0]) >= len(kinds) {
		return nil, errors.New("a frame of no known type")
	}
	f, r := kinds[b[0]].new(), wire.NewReader(b[1:])
	if f.read(r, &coder{checker: checker, from: from, self: self}); r.Done() != nil {
		return nil, fmt.Errorf("%T: %w", f, r.Err())
	}
	return f, nil
}

// Routine reports whether a frame claims to be of a type that a busy member gets all
// the time. Decoding those has no signature checked but by the Checker.
func Routine(b []byte) bool {
	routine := [...]kind{kindRequests, kindParcel, kindPing, kindReport, kindVerdicts, kindBusy}
	return len(b) > 0 && slices.Contains(routine[:], kind(b[0]))
}

// Sound reports whether a frame was decoded, and no message in it failed the gate, nor any acknowledgement its check.
func Sound(f Frame) bool {
	if p, ok := f.(*Parcel); ok {
		return !slices.ContainsFunc(p.Items, func(item Item) bool { return item.Message != nil && item.Input == nil || item.badAck != nil })
	}
	return f != nil
}

func readShard(r *wire.Reader, c *coder) charter.Shard {
	return charter.Shard(r.UintBelow(uint64(c.checker.Charter().Shards())))
}

func readServer(r *wire.Reader, c *coder) charter.ID {
	id := charter.ID(r.Uint32())
	if m := c.checker.Charter().Member(id); m == nil || !m.Server {
		r.Fail("no such server")
	}
	return id
}

// appendPositions encodes positions that ascend from before, by their differences.
func appendPositions(b []byte, before uint64, positions []uint64) []byte {
	return wire.AppendList(b, positions, func(position *uint64, b []byte) []byte {
		b, before = wire.AppendUint(b, *position-before), *position
		return b
	})
}

func readPositions(r *wire.Reader, before uint64, most int) []uint64 {
	return wire.ReadList(r, most, func(position *uint64, r *wire.Reader) {
		before += r.UintBelow(chain.MaxPosition - before)
		*position = before
	})
}
