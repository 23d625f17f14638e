package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"
)

type (
	future = *C.tillerkv_future
	result = *C.tillerkv_result
)

// The notifier closes a channel for each completed future. A waiting goroutine therefore occupies no thread, and the
// client's thread never waits for the Go runtime.
var notifier struct {
	sync.Mutex
	native    *C.tillerkv_notifier
	channels  map[C.uint64_t]chan struct{}
	lastToken C.uint64_t
}

// startNotifier does nothing after its first success. The notifier lasts as long as the process.
func startNotifier() error {
	notifier.Lock()
	defer notifier.Unlock()
	if notifier.native != nil {
		return nil
	}
	native, err := C.tillerkv_create_notifier()
	if native == nil {
		return os.NewSyscallError("eventfd", err)
	}
	connection, err := os.NewFile(uintptr(C.tillerkv_get_notifier_descriptor(native)), "tillerkv").SyscallConn()
	if err != nil {
		return err
	}
	notifier.native, notifier.channels = native, map[C.uint64_t]chan struct{}{}
	go func() {
		tokens := make([]C.uint64_t, 1024)
		// Read waits until the descriptor is readable each time that the function returns false.
		panic(connection.Read(func(uintptr) bool {
			deliverNotifications(tokens)
			return false
		}))
	}()
	return nil
}

func deliverNotifications(buffer []C.uint64_t) {
	count := C.tillerkv_take_notifications(notifier.native, &buffer[0], C.size_t(len(buffer)), false)
	for _, token := range buffer[:count] {
		close(takeChannel(token))
	}
}

func takeChannel(token C.uint64_t) chan struct{} {
	notifier.Lock()
	defer notifier.Unlock()
	defer delete(notifier.channels, token)
	return notifier.channels[token]
}

// requestNotification returns a channel that is closed once operation is complete.
func requestNotification(operation future) <-chan struct{} {
	done := make(chan struct{})
	notifier.Lock()
	notifier.lastToken++
	token := notifier.lastToken
	notifier.channels[token] = done
	notifier.Unlock()
	if !C.tillerkv_request_notification(operation, notifier.native, token) {
		close(takeChannel(token))
	}
	return done
}

// getTimeout returns the time until the deadline of ctx, or the default timeout.
func getTimeout(ctx context.Context) C.tillerkv_timeout {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return C.TILLERKV_DEFAULT_TIMEOUT
	}
	if timeout := time.Until(deadline); timeout > 0 {
		return C.tillerkv_timeout(timeout)
	}
	return -1
}

// A deadlineMode says who ends an operation at the deadline of its context.
type deadlineMode bool

const (
	// The operation has getTimeout(ctx), and ends with an error that names the cause.
	expiresByItself   deadlineMode = true
	needsCancellation deadlineMode = false
)

// awaitResult frees operation, and returns its own result even if ctx ends first.
func awaitResult[T any](ctx context.Context, mode deadlineMode, operation future, convert func(result) T) (T, error) {
	defer C.tillerkv_free_future(operation)
	native := C.tillerkv_get_result(operation)
	if native == nil {
		done := requestNotification(operation)
		select {
		case <-done:
		case <-ctx.Done():
			if mode == needsCancellation || ctx.Err() != context.DeadlineExceeded {
				C.tillerkv_cancel_future(operation)
			}
			<-done
		}
		native = C.tillerkv_get_result(operation)
	}
	if native.error != nil {
		var zero T
		return zero, convertError(native.error).attachContext(ctx)
	}
	return convert(native), nil
}

// callNative awaits start(), an operation on owner with getTimeout(ctx), unless ctx has already ended.
func callNative[T any](ctx context.Context, owner *handle, convert func(result) T, start func() future) (T, error) {
	if ctx.Err() != nil {
		var zero T
		return zero, newContextError(ctx, false)
	}
	defer runtime.KeepAlive(owner)
	return awaitResult(ctx, expiresByItself, start(), convert)
}

func callWithoutResult(ctx context.Context, owner *handle, start func() future) error {
	_, err := callNative(ctx, owner, getNumber, start)
	return err
}

// takeResult frees operation, which has yielded at once. owner may be nil.
func takeResult[T any](operation future, owner *handle, convert func(result) T) (T, error) {
	defer runtime.KeepAlive(owner)
	return awaitResult(context.Background(), expiresByItself, operation, convert)
}

func getNumber(native result) uint64  { return uint64(native.number) }
func getHandle(native result) *handle { return newHandle(native.number) }
func getBytes(native result) []byte   { return copyBytes(*(*C.tillerkv_bytes)(native.elements)) }

func getByteStrings(native result) [][]byte {
	return convertSlice(getElements[C.tillerkv_bytes](native), new(bytePool).copyBytes)
}

func getElements[Element any](native result) []Element {
	return unsafe.Slice((*Element)(native.elements), native.element_count)
}

// convertEach returns the conversion of a result whose elements are of the type Element.
func convertEach[Element, T any](convert func(Element) T) func(result) []T {
	return func(native result) []T { return convertSlice(getElements[Element](native), convert) }
}
