package main

import (
	database "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// unclosedDatabase stays open until the process exits. CometBFT's per-peer
// goroutines outlive Node.Stop, and panic if they read a closed database.
type unclosedDatabase struct{ database.DB }

func (unclosedDatabase) Close() error { return nil }

func openDatabase(settings *config.DBContext) (database.DB, error) {
	opened, err := config.DefaultDBProvider(settings)
	return unclosedDatabase{opened}, err
}
