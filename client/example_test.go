package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"strconv"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
)

// The examples run against real servers, which main_test.go starts.

func Example() {
	cfg, err := client.ReadConfig("charter.json", "client.key")
	if err != nil {
		log.Fatal(err)
	}
	cfg.Dir = "client-data"
	c, err := client.Open(cfg)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if _, err := c.Put(ctx, []byte("trade-1"), []byte("f2 pays f3 EUR 100")); err != nil {
		log.Fatal(err)
	}
	got, err := c.Get(ctx, []byte("trade-1"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s, signed by %s\n", got.Value, c.Charter().Member(got.Writer).Name)
	// Output: f2 pays f3 EUR 100, signed by c1
}

// A payment is recorded once, however often it is sent.
func ExampleClient_Create() {
	record := func(key, value string) string {
		for range 5 {
			switch result, err := c.Create(ctx, []byte(key), []byte(value)); {
			case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrInvalid):
				return err.Error()
			case err != nil: // refused or unknown: the condition makes it safe to repeat
			case result.Conflict:
				return "already recorded"
			default:
				return "recorded"
			}
		}
		return "not known to be recorded"
	}
	fmt.Println(record("payment-7", "EUR 250"))
	fmt.Println(record("payment-7", "EUR 250"))
	// Output:
	// recorded
	// already recorded
}

// A payment is made once, however often it is sent, and never overdraws.
func ExampleClient_Txn() {
	from, to := []byte("acct/f2"), []byte("acct/f3")
	pay := func(id string, amount int64) client.Txn {
		record := []byte("pay/" + id)
		return client.Txn{
			If: []client.Compare{client.Absent(record)},
			Then: []client.Action{
				{Kind: client.Add, Key: from, By: -amount, Floor: 0},
				{Kind: client.Add, Key: to, By: amount, Floor: client.NoFloor},
				{Kind: client.Put, Key: record, Value: fmt.Append(nil, "f2 pays f3 ", amount)},
			},
		}
	}
	opening := client.Txn{Then: []client.Action{{Kind: client.Put, Key: from, Value: []byte("150")}, {Kind: client.Put, Key: to, Value: []byte("0")}}}
	for _, txn := range []client.Txn{opening, pay("17", 100), pay("17", 100), pay("18", 100)} {
		result, err := c.Txn(ctx, txn)
		if err != nil { // if it is refused or unknown, the record makes a payment safe to repeat
			log.Fatal(err)
		}
		fmt.Println(result.Branch)
	}
	// Output:
	// then
	// then
	// else
	// short
}

// Writers that race for one key lose no update.
func ExampleClient_CompareAndSwap() {
	key := []byte("balance-f3")
	add := func(amount int) {
		for {
			got, err := c.Get(ctx, key)
			if err != nil {
				log.Fatal(err)
			}
			balance, _ := strconv.Atoi(string(got.Value)) // an absent key has no value, and revision 0
			swap, err := c.CompareAndSwap(ctx, key, got.Revision, []byte(strconv.Itoa(balance+amount)))
			if err != nil {
				log.Fatal(err) // after ErrUnknown, starting over could add it twice
			}
			if !swap.Conflict {
				return
			}
		}
	}
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() { add(25) })
	}
	writers.Wait()

	got, err := c.Get(ctx, key)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(got.Value))
	// Output: 100
}

// Many operations can be under way without a goroutine for each.
func ExampleClient_Start() {
	ended := make(chan error, 100) // with room for all, as done must not wait
	for i := range cap(ended) {
		put := client.Op{Kind: client.Put, Key: fmt.Append(nil, "batch-", i), Value: []byte("settled")}
		c.Start(put, time.Minute, func(_ *client.Result, err error) { ended <- err })
	}
	for range cap(ended) {
		if err := <-ended; err != nil {
			log.Fatal(err)
		}
	}
	fmt.Println("all written")
	// Output: all written
}

// With an idempotency key, a repeat gets the first outcome, and not a conflict with its own write.
func ExampleClient_Do() {
	pay := client.Op{Kind: client.Put, Key: []byte("payment-8"), Value: []byte("EUR 75"), If: true, IdempotencyKey: rand.Text()}
	for range 2 {
		result, err := c.Do(ctx, pay)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("conflict: %v, repeated: %v\n", result.Conflict, result.Repeated)
	}
	// Output:
	// conflict: false, repeated: false
	// conflict: false, repeated: true
}

// Whoever has the charter can check a receipt offline.
func Example_receipt() {
	got, err := c.Get(ctx, []byte("sanctions/f4"))
	if err != nil {
		log.Fatal(err)
	}
	verdict, err := evidence.Judge(c.Charter(), got.Receipt())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("found: %v, on a genuine %s\n", got.Found, verdict.Kind)
	// Output: found: false, on a genuine receipt
}
