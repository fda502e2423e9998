// Command migrate applies the migrations from several connections at once, and then reverts them, with golang-migrate's defaults.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/golang-migrate/migrate/v4"
	_ "github.com/golang-migrate/migrate/v4/database/mysql"
	_ "github.com/golang-migrate/migrate/v4/source/file"
)

func main() {
	for _, apply := range []func(*migrate.Migrate) error{(*migrate.Migrate).Up, (*migrate.Migrate).Down} {
		var runners sync.WaitGroup
		for range 3 {
			runners.Go(func() { runMigrations(apply) })
		}
		runners.Wait()
	}
}

func runMigrations(apply func(*migrate.Migrate) error) {
	runner, err := migrate.New("file://migrations", "mysql://"+os.Getenv("VINTERDB_DSN"))
	if err != nil {
		log.Fatal(err)
	}
	if err := apply(runner); err == nil {
		fmt.Println("applied")
	} else if !errors.Is(err, migrate.ErrNoChange) {
		log.Fatal(err)
	}
}
