package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"errors"
	"fmt"
	"log"
	"runtime/debug"
	"time"
)

const defaultHandlerTimeout = 30 * time.Second

// EnqueueOptions are the options of Enqueue.
type EnqueueOptions struct {
	// No consumer receives the message earlier by its own clock. Default: at once, in commit order.
	DeliverAt time.Time
	// Unless this is nil, the message replaces the pending one with this ID.
	MessageID []byte
}

// Enqueue adds a message for Consume. It never conflicts.
func (tx *Transaction) Enqueue(queue, value []byte, options *EnqueueOptions) error {
	given := getOptions(options)
	var unixMilliseconds C.int64_t
	if !given.DeliverAt.IsZero() {
		unixMilliseconds = C.int64_t(given.DeliverAt.Add(time.Millisecond - 1).UnixMilli())
	}
	messageID := viewBytes(given.MessageID)
	return tx.checkWrite(C.tillerkv_enqueue(tx.beginCall(), viewBytes(queue), viewBytes(value), unixMilliseconds, messageID))
}

// CancelMessage removes the pending message with messageID, if there is one.
func (tx *Transaction) CancelMessage(queue, messageID []byte) error {
	return tx.checkWrite(C.tillerkv_cancel_message(tx.beginCall(), viewBytes(queue), viewBytes(messageID)))
}

// A Message is the argument of a Handler.
type Message struct {
	Value        []byte
	ID           []byte // nil if it has none.
	AttemptCount uint32 // Includes this attempt.
}

// A Handler's writes commit together with the removal of its message. ctx ends at the timeout of the attempt.
// A panic fails the attempt, as an error does.
type Handler func(ctx context.Context, tx *Transaction, message Message) error

// ConsumeOptions are the options of Consume.
type ConsumeOptions struct {
	// After this many failed or expired attempts, a message moves to the queue with the suffix "/dead". Default: 5.
	MaxAttempts uint32
	// The number of messages that are claimed together, and handled on a goroutine each. Default: 1.
	Concurrency uint32
	// Of one attempt. Another consumer may claim the message after this time. Default: 30 s.
	Timeout time.Duration
}

// Consume runs handler for each message of queue that is due, and logs the handler's errors. It returns nil after Close,
// and an error that matches the one of ctx after its end, in both cases once the running handlers have finished.
func (s *source) Consume(ctx context.Context, queue []byte, handler Handler, options *ConsumeOptions) error {
	given := getOptions(options)
	timeout := getOrDefault(given.Timeout, defaultHandlerTimeout)
	maxAttempts := C.uint32_t(getOrDefault(given.MaxAttempts, C.TILLERKV_DEFAULT_MAX_ATTEMPTS))
	concurrency := C.uint32_t(getOrDefault(given.Concurrency, 1))
	creation := C.tillerkv_create_consumer(s.id, viewBytes(queue), maxAttempts, concurrency, C.tillerkv_timeout(timeout))
	consumer, err := takeResult(creation, s.handle, getHandle)
	if err != nil {
		return err
	}
	defer consumer.releaseObject()
	for err == nil && ctx.Err() == nil {
		var claims [][]byte
		claims, err = awaitResult(ctx, needsCancellation, C.tillerkv_claim_messages(consumer.id), getByteStrings)
		if len(claims) == 0 {
			break
		}
		results := make(chan error)
		for _, claim := range claims {
			go s.handleClaim(ctx, consumer, claim, handler, timeout, results)
		}
		for range claims {
			if claimError := <-results; claimError != nil {
				err = claimError
			}
		}
	}
	if err == nil && ctx.Err() != nil {
		return newContextError(ctx, false)
	}
	return err
}

var getMessages = convertEach(func(native C.tillerkv_message) Message {
	return Message{copyBytes(native.value), copyBytes(native.message_id), uint32(native.attempt_count)}
})

// handleClaim sends one value to results, also if handler panics or ends the goroutine.
func (s *source) handleClaim(
	consumeContext context.Context, consumer *handle, claim []byte, handler Handler, timeout time.Duration,
	results chan<- error,
) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := errors.New("it called runtime.Goexit")
	defer func() {
		// The caller of Consume could not recover a panic of this goroutine.
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
		results <- releaseFailedClaim(consumeContext, consumer, claim, err)
	}()
	err = s.Run(ctx, func(tx *Transaction) error {
		messages, err := awaitRead(ctx, tx.handle, getMessages, func() future {
			return C.tillerkv_take_message(consumer.id, tx.id, viewBytes(claim))
		})
		if len(messages) == 0 {
			return err
		}
		return handler(ctx, tx, messages[0])
	})
}

func releaseFailedClaim(ctx context.Context, consumer *handle, claim []byte, err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, ErrClosed) {
		log.Printf("tillerkv: a handler of Consume failed: %q", err)
	}
	_, err = awaitResult(ctx, needsCancellation, C.tillerkv_release_claim(consumer.id, viewBytes(claim)), getNumber)
	return err
}
