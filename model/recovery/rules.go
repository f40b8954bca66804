package recovery

// Rules are a set of the rules below. A procedure is such a set.
type Rules uint16

// Both procedures have these.
const (
	// WaitOutLease: no era begins while old members that are cut off may have a lease.
	WaitOutLease Rules = 1 << iota
	// Lineage: no base is taken from a source with writes that an earlier era has given up.
	Lineage
	// Salvage: a copy that is not on the ledger goes into a file before it is deleted.
	Salvage
	// StopCouncillors: the firms stop what is left of a lost council before they sign a successor.
	StopCouncillors

	// Void: a decision counts only while the epoch that it ends is current, and its members may still close that.
	Void
	// Census: no era begins while a newer source is in reach.
	Census

	// Fence: an amendment of its own stops the shard first, and a decision is final once it is certified.
	Fence
	// FenceIsCurrent: the council takes a fence only while the epoch that it names is current.
	FenceIsCurrent
	// FenceEndsEpochs: it certifies no further epoch after that.
	FenceEndsEpochs
	// Delivered: only a base counts that two of the new servers hold.
	Delivered
	// CarryDecisions: a firm signs no succession that omits a decision which it has signed.
	CarryDecisions
)

const shared = WaitOutLease | Lineage | Salvage | StopCouncillors

// The two procedures.
const (
	Product = shared | Void | Census
	Fenced  = shared | Fence | FenceIsCurrent | FenceEndsEpochs | Delivered | CarryDecisions
)

func (r Rules) has(rule Rules) bool { return r&rule != 0 }

// A Property is a set of those below.
type Property uint8

// The first three are the promise. The others tell the procedures apart.
const (
	// Fresh: two eras never serve at once.
	Fresh Property = 1 << iota
	// ServedOrListed: so is each acknowledged write on a source that has come in reach.
	ServedOrListed
	// NoReturn: a write that an era has served without does not come back.
	NoReturn
	// NoOverrun: no era begins to serve without writes that are in reach at that moment.
	NoOverrun
	// Finishes: the honest firms can make the shard serve.
	Finishes
	// Unhindered: they can do so without evicting anybody.
	Unhindered
	// Evident: each decision in the charter has taken effect, or is about to.
	Evident
)

var propertyNames = [...]string{"fresh", "served or listed", "no return", "no overrun", "finishes", "unhindered", "evident"}

func (p Property) String() (names string) {
	for i, name := range propertyNames {
		if p&(1<<i) != 0 {
			names += "[" + name + "]"
		}
	}
	return names
}
