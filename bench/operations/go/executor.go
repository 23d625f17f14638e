// Executes one job through the Go package, with the protocol of ../executor.cpp.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"
	"sync"
	"time"

	"tillerkv"
)

type step struct {
	Operation string
	Arguments []string
	Number    uint32
	IsReverse bool `json:"is_reverse"`
	bytes     [][]byte
}

func (s *step) getRange() tillerkv.KeyRange {
	return tillerkv.KeyRange{Begin: s.bytes[0], End: s.bytes[1]}
}

// An answer is what a transaction read. Its checksum is computed outside the timed interval.
type answer struct {
	values [][]byte
	rows   []tillerkv.Row
}

func (a answer) computeChecksum() (checksum uint32) {
	for _, value := range a.values {
		checksum = crc32.Update(checksum, crc32.IEEETable, value)
	}
	for _, row := range a.rows {
		checksum = crc32.Update(crc32.Update(checksum, crc32.IEEETable, row.Key), crc32.IEEETable, row.Value)
	}
	return checksum
}

type executor struct {
	Transactions [][]*step
	Mode         string
	Concurrency  int
	Duration     float64
	Version      uint64
	ClientID     string `json:"client_id"`
	db           *tillerkv.Database
	snapshot     *tillerkv.Snapshot
	session      *tillerkv.Session
}

var ctx = context.Background()

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func executeRead(reader *tillerkv.Reader, s *step) (read answer) {
	switch s.Operation {
	case "get":
		read.values = [][]byte{requireValue(reader.Get(ctx, s.bytes[0]))}
	case "get_many":
		read.values = requireValue(reader.GetMany(ctx, s.bytes))
	case "iterate":
		rows := reader.IterateRange(s.getRange(), nil)
		defer rows.Close()
		for rows.Next(ctx) {
			read.rows = append(read.rows, rows.Row())
		}
		requireSuccess(rows.Err())
	default:
		read.rows = requireValue(reader.GetRange(ctx, s.getRange(), &tillerkv.RangeOptions{Limit: s.Number, Reverse: s.IsReverse}))
	}
	return read
}

func executeSteps(tx *tillerkv.Transaction, steps []*step) (read answer) {
	for _, s := range steps {
		switch key := s.bytes[0]; s.Operation {
		case "set":
			requireSuccess(tx.Set(key, s.bytes[1]))
		case "clear":
			requireSuccess(tx.Clear(key))
		case "clear_range":
			requireSuccess(tx.ClearRange(s.getRange()))
		case "add":
			requireSuccess(tx.Add(key, 1))
		case "increment":
			count := requireValue(strconv.Atoi("0" + string(requireValue(tx.Get(ctx, key)))))
			time.Sleep(time.Duration(s.Number) * time.Millisecond)
			requireSuccess(tx.Set(key, []byte(strconv.Itoa(count+1))))
		default:
			read = executeRead(&tx.Reader, s)
		}
	}
	return read
}

func (e *executor) executeTransaction(index int) (read answer) {
	steps := e.Transactions[index%len(e.Transactions)]
	function := func(tx *tillerkv.Transaction) error {
		read = executeSteps(tx, steps)
		return nil
	}
	switch e.Mode {
	case "read":
		return executeRead(&e.snapshot.Reader, steps[0])
	case "snapshot":
		snapshot := requireValue(e.db.Snapshot(ctx, nil))
		defer snapshot.Close()
		return executeRead(&snapshot.Reader, steps[0])
	case "run":
		requireSuccess(e.db.Run(ctx, function))
	case "session", "cached":
		requireSuccess(e.session.Run(ctx, function))
	default:
		tx := e.db.Begin(&tillerkv.BeginOptions{AllowStale: true})
		defer tx.Close()
		read = executeSteps(tx, steps)
		requireValue(tx.CommitAs(ctx, tillerkv.CommitID{ClientID: []byte(e.ClientID), Sequence: uint64(index + 1)}))
	}
	return read
}

func (e *executor) executeJob() map[string]any {
	var (
		mutex     sync.Mutex // Guards the next two.
		latencies []float64
		checksums []uint32
		workers   sync.WaitGroup
	)
	jobStartTime := time.Now()
	runWorker := func() {
		defer workers.Done()
		mutex.Lock()
		defer mutex.Unlock()
		for time.Since(jobStartTime).Seconds() < e.Duration || e.Duration == 0 && len(latencies) < len(e.Transactions) {
			index := len(latencies)
			latencies, checksums = append(latencies, 0), append(checksums, 0)
			mutex.Unlock()
			startTime := time.Now()
			read := e.executeTransaction(index)
			latency, checksum := time.Since(startTime).Seconds(), read.computeChecksum()
			mutex.Lock()
			latencies[index], checksums[index] = latency, checksum
		}
	}
	workers.Add(e.Concurrency)
	for index := 0; index < e.Concurrency; index++ {
		go runWorker()
	}
	workers.Wait()
	return map[string]any{"latencies": latencies, "checksums": checksums, "elapsed": time.Since(jobStartTime).Seconds()}
}

func main() {
	input := bufio.NewReader(os.Stdin)
	e := executor{db: requireValue(tillerkv.Connect(os.Args[1], nil))}
	defer e.db.Close()
	requireSuccess(json.Unmarshal(requireValue(input.ReadBytes('\n')), &e))
	for _, steps := range e.Transactions {
		for _, s := range steps {
			for _, argument := range s.Arguments {
				s.bytes = append(s.bytes, []byte(argument))
			}
		}
	}
	if e.Version == 0 {
		e.snapshot = requireValue(e.db.Snapshot(ctx, nil))
	} else {
		e.snapshot = requireValue(e.db.SnapshotAt(ctx, e.Version, nil))
	}
	var options tillerkv.SessionOptions
	if e.Mode == "cached" {
		options.CacheRanges = []tillerkv.KeyRange{tillerkv.GetPrefixRange(nil)}
	}
	if e.Mode == "session" || e.Mode == "cached" {
		e.session = requireValue(e.db.OpenSession(ctx, []byte(e.ClientID), &options))
	}
	fmt.Println("ready")
	requireValue(input.ReadBytes('\n'))
	requireSuccess(json.NewEncoder(os.Stdout).Encode(e.executeJob()))
}
