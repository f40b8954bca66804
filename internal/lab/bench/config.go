package bench

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quayside.example/ledgerwatch/internal/session/batching"
	"quayside.example/ledgerwatch/reference"
)

// What a run does when its Config does not say.
const (
	DefaultKeys      = 100_000
	DefaultValueSize = 1024
	DefaultTimeout   = 10 * time.Second
)

// ShiftingUsage describes Config.Shifting as a flag.
const ShiftingUsage = "move the popular keys every 5 s, and spread the sizes of values from a ninth of the mean to 3.6 times it"

// maxOperations bounds all that one Load ever sends, and so its tables.
const maxOperations = 1 << 32

// Config describes the load. Only Rate and Duration are required.
type Config struct {
	Rate     int // operations a second, over all clients
	Duration time.Duration
	// Began, if set, is called as the schedule starts. Closing Stop ends it early.
	Began func()
	Stop  <-chan struct{}
	Mix   Mix
	// Keys is how many fresh keys are stored beforehand, for gets, puts and swaps
	// to choose from. The default is DefaultKeys, or one for each operation of a
	// run that has fewer.
	Keys      int
	Uniform   bool // choose keys evenly, and not by Zipf's law
	ValueSize int  // the mean
	// Shifting moves the popular keys every few seconds, and spreads the sizes of values
	// from a ninth of the mean to over three times it.
	Shifting bool
	// ReadAll has every key read again after a run, and not only a sample, so that no lost write goes unseen.
	ReadAll bool
	// FileCacheMiB, if set, is how much of each server's files the kernel may cache during a run.
	FileCacheMiB uint32
	// KeysFile, if set, is where the keys and all their writes are noted after each run. If it exists, its keys are used in place of fresh ones.
	KeysFile string
	// HotRate is how many further operations a second go to one key. They follow
	// the mix, with puts in place of inserts.
	HotRate int
	// Watchers is how many clients follow every key meanwhile. Pages is how many are listed afterwards.
	Watchers, Pages int
	// Accounts, if set, makes each operation a payment between two of so many accounts, drawn evenly, in place of
	// the Mix on Keys. A payment is one transaction: a debit with a floor, a credit, and a record of ValueSize that must be new.
	Accounts int
	// Batch, if set, sends so many payments of one payer at a time, as transfers. Rates and costs still count payments.
	Batch int
	// Tagged gives each payment's record the tag of its payer's account, so that they share a shard.
	Tagged bool
	// Stall has two servers of a shard that holds no account paused from FaultAt to the end, which stops every shard that they share.
	Stall bool
	// Victim, if set, is a server, a councillor, or a firm with both, on this host. At FaultAt it suffers the
	// Fault, which is kill unless it is stop, pause or cut. That is undone after
	// RestartAfter, unless that is zero. The Fault "outside" is one that somebody else makes
	// at those times, and then the victim may be on any host.
	Victim, Fault         string
	FaultAt, RestartAfter time.Duration
	// Relapse, if set, has the victim fail again so long after its return, for as long.
	Relapse time.Duration
	// With several hosts loading one union, this one is Share of Shares, from 1. It
	// takes that part of the load clients, and is charged that part of the servers' costs.
	Share, Shares int
	StartAt       time.Time // so that their runs coincide
	Timeout       time.Duration
	Logger        *slog.Logger
}

func (c *Config) totalRate() int { return c.Rate + c.HotRate }

// returnAt is when the victim is back for good.
func (c *Config) returnAt() time.Duration { return c.FaultAt + c.RestartAfter + 2*c.Relapse }

func (c *Config) operations() int { return int(float64(c.totalRate()) * c.Duration.Seconds()) }

// Check fills in the defaults, and refuses a load that cannot be run.
func (c *Config) Check() error {
	c.Mix = cmp.Or(c.Mix, PeakMix)
	c.Keys = cmp.Or(c.Accounts, c.Keys, min(DefaultKeys, c.operations()))
	c.ValueSize = cmp.Or(c.ValueSize, DefaultValueSize)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.FaultAt = cmp.Or(c.FaultAt, c.Duration/3)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Fault, c.Share, c.Shares = cmp.Or(c.Fault, "kill"), cmp.Or(c.Share, 1), cmp.Or(c.Shares, 1)
	minMean, maxMean := MinValue, reference.MaxValue*2/3
	if c.Shifting {
		minMean, maxMean = 5*MinValue, reference.MaxValue/4
	}
	switch {
	case c.Rate < 1 || c.HotRate < 0 || c.operations() < 1 || c.operations() > maxOperations/2:
		return fmt.Errorf("cannot run %d operations a second for %v: choose a rate and a duration that make from 1 to %d operations", c.totalRate(), c.Duration, maxOperations/2)
	case c.Keys < 1 || c.Keys >= maxOperations/2 || c.Timeout < 0:
		return errors.New("the number of keys or the time-out is out of range: make it positive, or leave it out")
	case c.Batch != 0 && (c.Batch < 0 || c.Batch > batching.MaxTransfers || c.Accounts == 0 || c.Stall):
		return fmt.Errorf("--batch takes a number from 1 to %d, and goes with --payments but not --stall", batching.MaxTransfers)
	case c.Tagged && (c.Accounts == 0 || c.Batch != 0):
		return errors.New("--tagged goes with --payments but not --batch")
	case c.Accounts == 1:
		return errors.New("a payment needs two accounts: give more")
	case c.Accounts > 0 && (c.Mix != PeakMix || c.HotRate+c.Watchers+c.Pages > 0 || c.Victim+c.KeysFile != ""):
		return errors.New("payments go with no mix, hot key, watchers, pages, file of keys or victim: leave those out")
	case c.Stall && (c.Accounts == 0 || c.FaultAt < 0 || c.FaultAt >= c.Duration):
		return errors.New("a shard is stalled during a run of payments: give a number of accounts, and a time within the run")
	case c.ValueSize < minMean || c.ValueSize > maxMean:
		return fmt.Errorf("values cannot average %d bytes: choose from %d to %d, as they vary either way", c.ValueSize, minMean, maxMean)
	case c.Share < 1 || c.Share > c.Shares:
		return fmt.Errorf("there is no share %d of %d: number them from 1", c.Share, c.Shares)
	case undo[c.Fault] == "":
		return fmt.Errorf("a run cannot make the fault %q: choose kill, stop, pause, cut or outside", c.Fault)
	case c.Victim != "" && c.HotRate > 0:
		return errors.New("a fault and a hot key each set some shards apart: measure them in separate runs")
	case c.Victim != "" && (c.FaultAt < 0 || c.RestartAfter < 0 || c.Relapse < 0 || c.returnAt() >= c.Duration):
		return errors.New("the fault or the restart falls outside the run: make it earlier, or the run longer")
	}
	return nil
}
