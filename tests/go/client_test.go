// What is particular to Go: contexts, panics, goroutines and garbage collection. test_go_client.py runs these tests.
package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"math/rand"
	"os"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tillerkv"
)

var (
	background = context.Background()
	countKey   = []byte("count")
	allKeys    = GetPrefixRange(nil)
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("got error %v, expected %v", actual, expected)
	}
}

func connectDatabase(t *testing.T) *Database {
	db := requireValue(Connect(os.Getenv("TEST_ADDRESSES"), nil))
	t.Cleanup(func() { expectError(t, db.Close(), nil) })
	expectError(t, db.Run(background, func(tx *Transaction) error { return tx.ClearRange(allKeys) }), nil)
	return db
}

func openCachedSession(t *testing.T, db *Database) *Session {
	return requireValue(db.OpenSession(background, []byte(t.Name()), &SessionOptions{CacheRanges: []KeyRange{allKeys}}))
}

type runFunction = func(context.Context, func(*Transaction) error) error

func testEachSource(t *testing.T, test func(t *testing.T, db *Database, run runFunction)) {
	t.Run("database", func(t *testing.T) {
		db := connectDatabase(t)
		test(t, db, db.Run)
	})
	t.Run("cached_session", func(t *testing.T) {
		db := connectDatabase(t)
		test(t, db, openCachedSession(t, db).Run)
	})
}

func addOne(tx *Transaction) error { return tx.Add(countKey, 1) }

func decodeCount(value []byte) int {
	return int(binary.LittleEndian.Uint64(append(value, make([]byte, 8)...)))
}

func readCount(db *Database) int {
	return decodeCount(requireValue(requireValue(db.Snapshot(background, nil)).Get(background, countKey)))
}

func TestErrorOfAnInterruptedRunSaysWhetherItWasApplied(t *testing.T) {
	testEachSource(t, func(t *testing.T, db *Database, run runFunction) {
		var commitCount atomic.Int64
		runOnce := func(delay time.Duration, hasDeadline bool) {
			ctx, cancel := context.WithCancel(background)
			if hasDeadline {
				ctx, cancel = context.WithTimeout(ctx, delay)
			} else {
				time.AfterFunc(delay, cancel)
			}
			defer cancel()
			err := run(ctx, func(tx *Transaction) error {
				_, _ = tx.Get(ctx, []byte("other"))
				return addOne(tx)
			})
			var failure *Error
			if !errors.As(err, &failure) {
				commitCount.Add(1)
			} else if failure.Code != ErrUnknownOutcome {
				if !failure.IsRetryable {
					t.Errorf("%v is not retryable", err)
				}
			} else {
				expectEqual(t, errors.Unwrap(err), nil)
				if requireValue(db.GetOutcome(background, *failure.CommitID)).IsCommitted {
					commitCount.Add(1)
				}
			}
		}
		var workers sync.WaitGroup
		for seed := int64(0); seed < 8; seed++ {
			workers.Add(1)
			go func(generator *rand.Rand) {
				defer workers.Done()
				for index := 0; index < 100; index++ {
					runOnce(time.Microsecond<<generator.Intn(15), index%2 == 0)
				}
			}(rand.New(rand.NewSource(seed)))
		}
		workers.Wait()
		expectEqual(t, readCount(db), int(commitCount.Load()))
	})
}

func TestCancellationDuringTheFunctionWritesNothing(t *testing.T) {
	testEachSource(t, func(t *testing.T, db *Database, run runFunction) {
		ctx, cancel := context.WithCancel(background)
		defer cancel()
		expectError(t, run(ctx, func(tx *Transaction) error { cancel(); return addOne(tx) }), context.Canceled)
		expectError(t, run(ctx, addOne), context.Canceled)
		expectError(t, run(background, addOne), nil)
		expectEqual(t, readCount(db), 1)
	})
}

func TestIgnoredCancellationOfAReadFailsTheRun(t *testing.T) {
	testEachSource(t, func(t *testing.T, db *Database, run runFunction) {
		ctx, cancel := context.WithCancel(background)
		cancel()
		expectError(t, run(background, func(tx *Transaction) error { _, _ = tx.Get(ctx, countKey); return addOne(tx) }), ErrInvalidArgument)
		expectError(t, run(background, func(tx *Transaction) error { tx.IterateRange(allKeys, nil).Next(ctx); return addOne(tx) }), ErrInvalidArgument)
		expectEqual(t, readCount(db), 0)
	})
}

func TestContextEndsAReadFromAnUnreachableCluster(t *testing.T) {
	db := requireValue(Connect(os.Getenv("TEST_UNUSED_ADDRESS"), nil))
	defer db.Close()
	ctx, cancel := context.WithTimeout(background, 10*time.Millisecond)
	defer cancel()
	_, err := db.Begin(&BeginOptions{Timeout: time.Hour}).Get(ctx, countKey)
	expectError(t, err, context.DeadlineExceeded)
}

func TestRepeatedCommitIgnoresACancelledContext(t *testing.T) {
	tx := connectDatabase(t).Begin(nil)
	expectError(t, addOne(tx), nil)
	ctx, cancel := context.WithCancel(background)
	cancel()
	_, err := tx.Commit(ctx)
	expectError(t, err, context.Canceled)
	version := requireValue(tx.Commit(background))
	expectEqual(t, requireValue(tx.Commit(ctx)), version)
}

func TestPanicIsPassedOnOnlyForCurrentReads(t *testing.T) {
	testEachSource(t, func(t *testing.T, db *Database, run runFunction) {
		defer func() {
			expectEqual(t, recover(), 1)
			expectError(t, run(background, addOne), nil)
			expectEqual(t, readCount(db), 2)
		}()
		_ = run(background, func(tx *Transaction) error {
			count := decodeCount(requireValue(tx.Get(background, countKey)))
			if count == 0 && readCount(db) == 0 {
				expectError(t, db.Run(background, addOne), nil)
			}
			expectError(t, tx.Add(countKey, 100), nil)
			panic(count)
		})
	})
}

func TestGoexitWritesNothingAndBlocksNoLaterCall(t *testing.T) {
	testEachSource(t, func(t *testing.T, db *Database, run runFunction) {
		exited := make(chan struct{})
		go func() {
			defer close(exited)
			_ = run(background, func(tx *Transaction) error { defer runtime.Goexit(); return addOne(tx) })
		}()
		<-exited
		expectError(t, run(background, addOne), nil)
		expectEqual(t, readCount(db), 1)
	})
}

func TestReservationRunsOnceAndADroppedOneIsCollected(t *testing.T) {
	db := connectDatabase(t)
	session := openCachedSession(t, db)
	ctx, cancel := context.WithTimeout(background, time.Hour)
	defer cancel()
	session.ReserveRun(ctx, nil)
	run, result := session.ReserveRun(ctx, nil), make(chan error, 1)
	go func() { result <- run(addOne) }()
	for len(result) == 0 {
		runtime.GC()
	}
	expectError(t, <-result, nil)
	expectError(t, run(addOne), ErrInvalidArgument)
	expectEqual(t, readCount(db), 1)
}

func TestCancelledReservationBlocksNoLaterCall(t *testing.T) {
	db := connectDatabase(t)
	session := openCachedSession(t, db)
	ctx, cancel := context.WithTimeout(background, time.Hour)
	run := session.ReserveRun(ctx, nil)
	cancel()
	expectError(t, session.Run(background, addOne), nil)
	expectError(t, run(addOne), context.Canceled)
	expectEqual(t, readCount(db), 1)
}

func TestSessionOutlivesItsCollectedDatabase(t *testing.T) {
	db := connectDatabase(t)
	session := openCachedSession(t, requireValue(Connect(os.Getenv("TEST_ADDRESSES"), nil)))
	for index := 0; index < 10; index++ {
		expectError(t, session.Run(background, func(tx *Transaction) error { runtime.GC(); return addOne(tx) }), nil)
	}
	expectEqual(t, readCount(db), 10)
}

func TestLateCallBeforeTheCommitFailsTheRun(t *testing.T) {
	db := connectDatabase(t)
	log.SetOutput(io.Discard)
	defer log.SetOutput(os.Stderr)
	var firstAttempt *Transaction
	expectError(t, db.Run(background, func(tx *Transaction) error {
		requireValue(tx.Get(background, countKey))
		if firstAttempt == nil {
			firstAttempt = tx
			expectError(t, db.Run(background, addOne), nil)
		} else {
			expectError(t, addOne(firstAttempt), ErrClosed)
		}
		return tx.Add(countKey, 100)
	}), ErrInvalidArgument)
	expectEqual(t, readCount(db), 1)
}

func TestCloseFinishesTheRunsOfOtherGoroutines(t *testing.T) {
	db, closingDatabase := connectDatabase(t), connectDatabase(t)
	session := openCachedSession(t, closingDatabase)
	for index := 0; index < 20; index++ {
		go session.ReserveRun(background, nil)(addOne)
	}
	expectError(t, closingDatabase.Close(), nil)
	expectEqual(t, readCount(db), 20)
}

func TestWriteAfterTheCommitIsLoggedAndTheEarlierWritesStand(t *testing.T) {
	db := connectDatabase(t)
	var retained *Transaction
	expectError(t, db.Run(background, func(tx *Transaction) error { retained = tx; return addOne(tx) }), nil)
	var output strings.Builder
	log.SetOutput(&output)
	defer log.SetOutput(os.Stderr)
	expectError(t, addOne(retained), ErrClosed)
	expectEqual(t, strings.Contains(output.String(), "addOne"), true)
	expectEqual(t, readCount(db), 1)
}

func TestFailedRunCancelsItsWatches(t *testing.T) {
	var watch *Watch
	err := connectDatabase(t).Run(background, func(tx *Transaction) error { watch = tx.Watch(countKey); return os.ErrInvalid })
	expectError(t, err, os.ErrInvalid)
	_, err = watch.Wait(background)
	expectError(t, err, ErrCancelled)
}

func TestCancelledConsumerFinishesItsHandlers(t *testing.T) {
	db := connectDatabase(t)
	queue := []byte("mail")
	for index := 0; index < 4; index++ {
		expectError(t, db.Run(background, func(tx *Transaction) error { return tx.Enqueue(queue, nil, nil) }), nil)
	}
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	handler := func(_ context.Context, tx *Transaction, _ Message) error { cancel(); return addOne(tx) }
	expectError(t, db.Consume(ctx, queue, handler, &ConsumeOptions{Concurrency: 4}), context.Canceled)
	expectEqual(t, readCount(db), 4)
}

func TestPanicOrGoexitOfAHandlerFailsOnlyItsAttempt(t *testing.T) {
	log.SetOutput(io.Discard)
	defer log.SetOutput(os.Stderr)
	db := connectDatabase(t)
	for _, queue := range []string{"panic", "goexit"} {
		expectError(t, db.Run(background, func(tx *Transaction) error { return tx.Enqueue([]byte(queue), nil, nil) }), nil)
		ctx, cancel := context.WithCancel(background)
		defer cancel()
		handler := func(_ context.Context, tx *Transaction, message Message) error {
			err := addOne(tx)
			if message.AttemptCount > 1 {
				cancel()
				return err
			}
			if queue == "goexit" {
				runtime.Goexit()
			}
			panic("no sword")
		}
		expectError(t, db.Consume(ctx, []byte(queue), handler, nil), context.Canceled)
	}
	expectEqual(t, readCount(db), 2)
}

func TestAppendingToAResultChangesNoOther(t *testing.T) {
	tx := connectDatabase(t).Begin(nil)
	defer tx.Close()
	var expected []Row
	for index := byte(0); index < 50; index++ {
		expected = append(expected, Row{Key: []byte{index}, Value: []byte{index}})
		expectError(t, tx.Set([]byte{index}, []byte{index}), nil)
	}
	rows := requireValue(tx.GetRange(background, allKeys, nil))
	for _, row := range rows {
		_, _ = append(row.Key, 0xff), append(row.Value, 0xff)
	}
	expectEqual(t, rows, expected)
}

func TestTuplePacksGoTypesAndRefusesOthers(t *testing.T) {
	type playerID uint16
	packed := requireValue(Tuple{"a", playerID(17), -1, true, UUID{0: 1}}.Pack())
	expectEqual(t, packed, append([]byte("\x02a\x00\x15\x11\x13\xfe\x27\x30\x01"), make([]byte, 15)...))
	expectEqual(t, requireValue(Tuple{1}.GetPrefixRange()), KeyRange{Begin: []byte("\x15\x01\x00"), End: []byte("\x15\x01\xff")})
	_, err := Tuple{time.Time{}}.Pack()
	expectError(t, err, ErrInvalidArgument)
	cycle := Tuple{nil}
	cycle[0] = cycle
	_, err = cycle.Pack()
	expectError(t, err, ErrTooLarge)
}
