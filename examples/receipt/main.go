// Receipt commits a row, verifies its receipt, reads the row back with its height, and prints the receipt.
//
//	VINTERDB_DSN=... go run ./examples/receipt GENESIS_FILE > receipt.json
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/proof"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: receipt GENESIS_FILE")
	}
	ctx := context.Background()
	db, err := client.Open(ctx, client.Config{DSNs: []string{os.Getenv("VINTERDB_DSN")}})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()

	result, err := db.Exec(ctx, "REPLACE INTO prices VALUES (?, ?, ?, ?)", 1, "birch", "41.50", 100)
	if err != nil {
		log.Fatal(err)
	}
	if err := verifyReceipt(os.Args[1], result.Receipt); err != nil {
		log.Fatal(err)
	}

	var price string
	row := db.QueryRow(ctx, "SELECT unit_price FROM prices WHERE id = ?", 1)
	if err := row.Scan(&price); err != nil {
		log.Fatal(err)
	}
	log.Printf("committed at height %d; read %s at height %d (stale: %t)", result.Receipt.Height, price, row.Height, row.IsStale)
	fmt.Printf("%s\n", result.Receipt.JSON)
}

func verifyReceipt(genesisPath string, receipt *client.Receipt) error {
	genesis, err := proof.LoadGenesis(genesisPath)
	if err != nil {
		return err
	}
	trust, err := proof.NewTrust(genesis)
	if err != nil {
		return err
	}
	_, err = trust.VerifyReceipt(receipt.JSON)
	return err
}
