// Retry lets eight buyers compete for the stock that the receipt example creates. The client
// repeats each transaction that loses a conflict, so the stock is never oversold.
//
//	VINTERDB_DSN=... go run ./examples/retry
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/vinterhall/vinterdb/client"
)

var errSoldOut = errors.New("sold out")

func main() {
	ctx := context.Background()
	db, err := client.Open(ctx, client.Config{DSNs: []string{os.Getenv("VINTERDB_DSN")}})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()

	var buyers sync.WaitGroup
	for buyer := range 8 {
		buyers.Go(func() {
			if result, err := reserveStock(ctx, db, 1, 30); err != nil {
				fmt.Printf("buyer %d: %v\n", buyer, err)
			} else {
				fmt.Printf("buyer %d: reserved at position %d\n", buyer, result.Receipt.Position)
			}
		})
	}
	buyers.Wait()
}

func reserveStock(ctx context.Context, db *client.Client, productID, quantity int) (client.Result, error) {
	return db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		var stock int
		if err := transaction.QueryRow(ctx, "SELECT quantity FROM prices WHERE id = ?", productID).Scan(&stock); err != nil {
			return err
		}
		if stock < quantity {
			return errSoldOut
		}
		_, err := transaction.Exec(ctx, "UPDATE prices SET quantity = ? WHERE id = ?", stock-quantity, productID)
		return err
	})
}
