// The driver for the Go package. ../../remote_client.py describes the protocol.
package main

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"tillerkv"
)

type fields = map[string]any

type request struct {
	ID        int
	Target    int
	Method    string
	Arguments []argument
	HasFailed *bool `json:"has_failed"`
	Result    argument
}

var (
	errFunction = errors.New("the transaction function failed")
	mutex       sync.Mutex // Guards the following variables and the output.
	objects     = []any{nil}
	// By request ID: takes the message that ends the running transaction function.
	functionEndings = map[int]chan request{}
)

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getObject(index int) any {
	mutex.Lock()
	defer mutex.Unlock()
	return objects[index]
}

func encodeObject(object any, class string) fields {
	mutex.Lock()
	defer mutex.Unlock()
	objects = append(objects, object)
	return fields{"object": len(objects) - 1, "class": class}
}

// omitZero returns nil for a version that Python reports as None.
func omitZero(version uint64) any {
	if version == 0 {
		return nil
	}
	return version
}

func encodeValue(value any) any {
	reflected := reflect.ValueOf(value)
	if value == nil || reflected.Kind() == reflect.Pointer && reflected.IsNil() {
		return nil
	}
	switch typed := value.(type) {
	case []byte:
		if typed == nil {
			return nil
		}
		return fields{"bytes": hex.EncodeToString(typed)}
	case uint64:
		return fields{"int": strconv.FormatUint(typed, 10)}
	case *tillerkv.Error:
		return fields{"error_value": encodeError(typed)}
	case tillerkv.LeaseRecord:
		return fields{"lease_record": encodeValue([]any{typed.ID, typed.Name, typed.Value, typed.IsLive})}
	case tillerkv.Change:
		return encodeChange(typed)
	case tillerkv.SessionResult:
		if typed.Err != nil {
			return encodeValue([]any{typed.ClientID, typed.Err})
		}
		return encodeValue([]any{typed.ClientID, typed.Session})
	case tillerkv.EventKind:
		return map[tillerkv.EventKind]string{tillerkv.EventFenced: "fenced", tillerkv.EventWritten: "written"}[typed]
	case tillerkv.HostEventKind:
		return hostEventNames[typed]
	case *tillerkv.CommitID, *tillerkv.KeyRange, *tillerkv.LeaseRecord:
		return encodeValue(reflected.Elem().Interface())
	}
	elements := []any{}
	switch reflected.Kind() {
	case reflect.Pointer:
		return encodeObject(value, strings.TrimPrefix(reflected.Elem().Type().Name(), "timed"))
	case reflect.Slice:
		for index := 0; index < reflected.Len(); index++ {
			elements = append(elements, encodeValue(reflected.Index(index).Interface()))
		}
	case reflect.Struct:
		for index := 0; index < reflected.NumField(); index++ {
			elements = append(elements, encodeValue(reflected.Field(index).Interface()))
		}
	default:
		return value
	}
	return elements
}

func encodeError(err *tillerkv.Error) fields {
	encoded := fields{
		"message":        err.Message,
		"code":           err.Code.Error(),
		"is_retryable":   err.IsRetryable,
		"version":        encodeValue(omitZero(err.Version)),
		"owner":          encodeValue(err.Owner),
		"conflict_range": encodeValue(err.ConflictRange),
	}
	if err.CommitID != nil {
		encoded["client_id"], encoded["sequence"] = encodeValue(err.CommitID.ClientID), encodeValue(err.CommitID.Sequence)
	}
	return encoded
}

func sendReply(reply fields) {
	line := append(requireSuccess(json.Marshal(reply)), '\n')
	mutex.Lock()
	defer mutex.Unlock()
	requireSuccess(os.Stdout.Write(line))
}

func (r request) sendResult(value any, err error) {
	switch {
	case err == nil:
		sendReply(fields{"id": r.ID, "result": encodeValue(value)})
	case err == errFunction:
		sendReply(fields{"id": r.ID, "has_failed": true})
	default:
		sendReply(fields{"id": r.ID, "error": encodeError(err.(*tillerkv.Error))})
	}
}

func (r request) callHandler(tx *tillerkv.Transaction, message any) ([]byte, error) {
	endings := make(chan request)
	mutex.Lock()
	functionEndings[r.ID] = endings
	mutex.Unlock()
	sendReply(fields{"id": r.ID, "call": encodeValue(tx), "message": encodeValue(message)})
	ending := <-endings
	if *ending.HasFailed {
		return nil, errFunction
	}
	return ending.Result.getBytes(), nil
}

func (r request) callFunction(tx *tillerkv.Transaction) error {
	_, err := r.callHandler(tx, nil)
	return err
}

// reserveRun takes the call's position before the next request is read.
func (r request) reserveRun() func() (any, error) {
	if host, isHost := getObject(r.Target).(*tillerkv.ActorHost); isHost {
		return r.reserveActorCall(host, r.Arguments)
	}
	session := getObject(r.Target).(*tillerkv.Session)
	run := session.ReserveRun(r.Arguments[0].getContext(), getPointer[tillerkv.RunRecord](r.Arguments[1]))
	return func() (any, error) { return nil, run(r.callFunction) }
}

func main() {
	for input := json.NewDecoder(os.Stdin); ; {
		var r request
		if err := input.Decode(&r); err == io.EOF {
			return
		} else if err != nil {
			panic(err)
		}
		switch {
		case r.HasFailed != nil:
			mutex.Lock()
			endings := functionEndings[r.ID]
			mutex.Unlock()
			endings <- r
		case r.Method == "submit":
			run := r.reserveRun()
			go func() { r.sendResult(run()) }()
		default:
			go func() { r.sendResult(r.callMethod(getObject(r.Target), r.Arguments)) }()
		}
	}
}
