// Usage: trade HOST:PORT,...
// Alice gives a sword to Bob, atomically.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"tillerkv"
)

var aliceKey, bobKey = []byte("gift/alice/sword"), []byte("gift/bob/sword")

func giveSword(ctx context.Context, addresses string) error {
	db, err := tillerkv.Connect(addresses, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	if err := db.Run(ctx, func(tx *tillerkv.Transaction) error { return tx.Set(aliceKey, []byte("+3")) }); err != nil {
		return err
	}
	// Run calls the function again after a conflict, and applies it once.
	return db.Run(ctx, func(tx *tillerkv.Transaction) error {
		sword, err := tx.Get(ctx, aliceKey)
		if err != nil {
			return err
		}
		if sword == nil {
			return errors.New("alice has no sword")
		}
		tx.Clear(aliceKey)
		return tx.Set(bobKey, sword)
	})
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: trade HOST:PORT,...")
	}
	if err := giveSword(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
	fmt.Println("Bob has the sword.")
}
