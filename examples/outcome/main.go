// Outcome gives a write so short a timeout that its reply is usually lost, and then finds out what
// happened. However often it runs with one key, the delivery is added to the stock once.
//
//	VINTERDB_DSN=... go run ./examples/outcome delivery-4711
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/vinterhall/vinterdb/client"
)

const addDelivery = "UPDATE prices SET quantity = quantity + 25 WHERE id = 1"

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: outcome IDEMPOTENCY_KEY")
	}
	ctx, key := context.Background(), os.Args[1]
	db, err := client.Open(ctx, client.Config{DSNs: []string{os.Getenv("VINTERDB_DSN")}})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()

	shortContext, cancel := context.WithTimeout(ctx, 5*time.Millisecond)
	defer cancel()
	result, err := db.ExecWithKey(shortContext, key, addDelivery)
	if err != nil {
		// An application that stored the key before it crashed does the same after its restart.
		log.Printf("no receipt: %v", err)
		result.Receipt, err = db.ResolveKey(ctx, key)
	}
	if errors.Is(err, client.ErrNotCommitted) {
		log.Print("the first attempt can no longer commit; repeating it")
		result, err = db.ExecWithKey(ctx, key, addDelivery)
	}
	if err != nil {
		log.Fatal(err)
	} else if result.Receipt == nil {
		log.Fatal("nothing was written; run the receipt example first")
	}
	fmt.Printf("%s committed at position %d\n", key, result.Receipt.Position)
}
