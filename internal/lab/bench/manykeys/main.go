// Command manykeys stores numbered keys in a running lab union, and then times pages of them, and checks each.
//
// It writes one shard at a time. Entries are then full, so millions of keys take far less time and disk than by `ledgerwatch-lab bench`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/reference"
)

const pages, pageKeys, writesAtOnce = 11, 1000, 4096

var (
	path      = flag.String("dir", "", "the union's directory")
	prefix    = flag.String("prefix", "k", "what the keys begin with, which may be a {tag}")
	keys      = flag.Int("keys", 20_000, "how many there are")
	puts      = flag.Int("puts", 1, "how often each is written")
	deletes   = flag.Int("deletes", 0, "how many of the first are then deleted; every page begins before them")
	valueSize = flag.Int("value-size", 8, "the bytes of each value")
)

func main() {
	flag.Parse()
	tuning.SpareAClientsCollector(256 << 20)
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if *deletes < 0 || *valueSize < 0 || *keys-*deletes < pageKeys {
		return fmt.Errorf("give no negative number, and leave at least %d keys", pageKeys)
	}
	dir, err := lab.OpenDirectory(*path)
	if err != nil {
		return err
	}
	c, err := dir.OpenClient(dir.LoadClients()[0])
	if err != nil {
		return err
	}
	defer c.Close()
	if err := write(ctx, c, client.Op{Kind: client.Put, Value: make([]byte, *valueSize)}, *keys, *puts); err != nil {
		return err
	}
	if err := write(ctx, c, client.Op{Kind: client.Delete}, *deletes, 1); err != nil {
		return err
	}
	var waits [pages]time.Duration
	for i := range waits {
		first := 0
		if *deletes == 0 {
			first = (*keys - pageKeys) / pages * i
		}
		if waits[i], err = timePage(ctx, c, first); err != nil {
			return err
		}
	}
	slices.Sort(waits[:])
	fmt.Printf("pages: best %v, median %v, worst %v\n", waits[0], waits[pages/2], waits[pages-1])
	return nil
}

func key(number int) string { return fmt.Sprintf("%s%010d", *prefix, number) }

// write applies an operation some times to each of the first n keys.
func write(ctx context.Context, c *client.Client, op client.Op, n, times int) error {
	terms := c.Charter()
	byShard := make([][]int, terms.Shards())
	for i := range n * times {
		shard := terms.ShardOf([]byte(key(i % n)))
		byShard[shard] = append(byShard[shard], i%n)
	}
	writers, ctx := errgroup.WithContext(ctx)
	numbers := make(chan int, writesAtOnce)
	for range writesAtOnce {
		writers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 24*time.Hour) // in place of each call's own
			defer cancel()
			for number := range numbers {
				if _, err := c.Do(ctx, client.Op{Kind: op.Kind, Key: []byte(key(number)), Value: op.Value}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for i, number := range slices.Concat(byShard...) {
		select {
		case numbers <- number:
			if (i+1)%250_000 == 0 {
				log.Println(i+1, "written")
			}
		case <-ctx.Done():
		}
	}
	close(numbers)
	return writers.Wait()
}

func timePage(ctx context.Context, c *client.Client, first int) (time.Duration, error) {
	began := time.Now()
	page, err := c.Range(ctx, client.Range{Span: reference.Span{From: key(first), To: key(*keys)}, Limit: pageKeys})
	wait := time.Since(began).Round(100 * time.Microsecond)
	for i := 0; i < pageKeys && err == nil; i++ {
		if len(page.Records) != pageKeys || string(page.Records[i].Key) != key(max(first, *deletes)+i) || len(page.Records[i].Value) != *valueSize {
			err = errors.New("a page does not have what was stored")
		}
	}
	return wait, err
}
