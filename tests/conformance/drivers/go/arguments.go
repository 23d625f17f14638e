package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"time"

	"tillerkv"
)

// An argument is a JSON value. Its methods return the zero value for null.
type argument struct{ value any }

func (a *argument) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &a.value) }

func getScalar[T any](value any) T {
	scalar, _ := value.(T)
	return scalar
}

func (a argument) getField(name string) any { return getScalar[fields](a.value)[name] }
func (a argument) getFlag() bool            { return getScalar[bool](a.value) }
func (a argument) getText() string          { return getScalar[string](a.value) }
func (a argument) getUint32() uint32        { return uint32(a.getUint64()) }
func (a argument) getUint64() uint64        { return a.getInteger().Uint64() }
func (a argument) getInt64() int64          { return a.getInteger().Int64() }

func (a argument) getInteger() *big.Int {
	if integer, isValid := new(big.Int).SetString(getScalar[string](a.getField("int")), 10); isValid {
		return integer
	}
	return new(big.Int)
}

func (a argument) getBytes() []byte {
	if a.value == nil {
		return nil
	}
	return requireSuccess(hex.DecodeString(a.getField("bytes").(string)))
}

func (a argument) getDuration() time.Duration {
	return time.Duration(getScalar[float64](a.value) * float64(time.Second))
}

func (a argument) getContext() context.Context {
	if a.value == nil {
		return context.Background()
	}
	ctx, cancel := context.WithTimeout(context.Background(), a.getDuration())
	_ = cancel // The timeout frees the context.
	return ctx
}

func getPointer[T any](a argument) *T {
	if a.value == nil {
		return nil
	}
	return getObject(int(a.getField("object").(float64))).(*T)
}

func convertList[T any](a argument, convert func(argument) T) (converted []T) {
	for _, element := range getScalar[[]any](a.value) {
		converted = append(converted, convert(argument{element}))
	}
	return converted
}

func (a argument) getList() []argument {
	return convertList(a, func(element argument) argument { return element })
}

func getKeyRange(bounds []argument) tillerkv.KeyRange {
	return tillerkv.KeyRange{Begin: bounds[0].getBytes(), End: bounds[1].getBytes()}
}

func getRangeOptions(arguments []argument) *tillerkv.RangeOptions {
	return &tillerkv.RangeOptions{Limit: arguments[2].getUint32(), Reverse: arguments[3].getFlag()}
}

func (a argument) getRangeRead() tillerkv.RangeRead {
	return tillerkv.RangeRead{KeyRange: getKeyRange(a.getList()), RangeOptions: *getRangeOptions(a.getList())}
}

func (a argument) getKeyRanges() []tillerkv.KeyRange {
	return convertList(a, func(bounds argument) tillerkv.KeyRange { return getKeyRange(bounds.getList()) })
}

func (a argument) getSessionRequest() tillerkv.SessionRequest {
	return tillerkv.SessionRequest{ClientID: a.getList()[0].getBytes(), CacheRanges: a.getList()[1].getKeyRanges()}
}

func getCommitID(arguments []argument) tillerkv.CommitID {
	return tillerkv.CommitID{ClientID: arguments[0].getBytes(), Sequence: arguments[1].getUint64()}
}

// getSessionOptions takes pipeline_depth, lease and expected_owner.
func getSessionOptions(cacheRanges []tillerkv.KeyRange, arguments []argument) *tillerkv.SessionOptions {
	depth := arguments[0].getUint32()
	if arguments[0].value != nil && depth == 0 {
		// In Go, 0 selects the default, so another invalid depth takes its role.
		depth--
	}
	lease := getPointer[tillerkv.OwnerLease](arguments[1])
	return &tillerkv.SessionOptions{CacheRanges: cacheRanges, PipelineDepth: depth, Lease: lease, ExpectedOwner: arguments[2].getUint64()}
}
