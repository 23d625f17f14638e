package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"fmt"
	"math"
	"math/big"
	"reflect"
)

// A Tuple packs into a key that sorts by its elements, in the encoding of FoundationDB's tuple layer.
//
// An element is nil, a []byte, a string, a Tuple, an integer, a *big.Int, a float32, a float64, a bool, a UUID or a
// Versionstamp. Types sort in that order, except that all integers sort together.
type Tuple []any

// A UUID is an element of a Tuple.
type UUID [16]byte

// A Versionstamp is a commit version and an index, as AppendRow writes them.
type Versionstamp [12]byte

// Pack fails if an element has another type, or if a string is not UTF-8.
func (t Tuple) Pack() ([]byte, error) {
	return callWithTuple(t, getBytes, func(elements *C.tillerkv_element, count C.size_t) future {
		return C.tillerkv_pack_tuple(elements, count)
	})
}

// GetPrefixRange returns the range of the tuples that start with t and are longer.
func (t Tuple) GetPrefixRange() (KeyRange, error) {
	convert := func(native result) KeyRange {
		bounds := getByteStrings(native)
		return KeyRange{bounds[0], bounds[1]}
	}
	return callWithTuple(t, convert, func(elements *C.tillerkv_element, count C.size_t) future {
		return C.tillerkv_get_tuple_range(elements, count)
	})
}

// UnpackTuple returns an integer as an int64 if it fits, and otherwise as a *big.Int.
func UnpackTuple(key []byte) (Tuple, error) {
	return takeResult(C.tillerkv_unpack_tuple(viewBytes(key)), nil, func(native result) Tuple {
		remaining := getElements[C.tillerkv_element](native)
		elements := make(Tuple, 0, len(remaining))
		for len(remaining) > 0 {
			elements = append(elements, takeElement(&remaining))
		}
		return elements
	})
}

func callWithTuple[T any](elements Tuple, convert func(result) T, start func(*C.tillerkv_element, C.size_t) future) (T, error) {
	var flattener tupleFlattener
	defer flattener.freeBlocks()
	var zero T
	count, err := elements.countElements(0)
	if err != nil {
		return zero, err
	}
	output, first := allocateArray[C.tillerkv_element](&flattener.arena, count)
	flattener.output = output[:0]
	if err := flattener.appendElements(elements); err != nil {
		return zero, err
	}
	return takeResult(start(first, C.size_t(count)), nil, convert)
}

// countElements includes the nested ones.
func (t Tuple) countElements(depth int) (int, error) {
	if depth > C.TILLERKV_MAX_NESTING_DEPTH {
		return 0, &Error{Code: ErrTooLarge, Message: fmt.Sprintf("a tuple exceeds the limit of %d levels of nesting", depth-1)}
	}
	count := len(t)
	for _, element := range t {
		if nested, isTuple := element.(Tuple); isTuple {
			nestedCount, err := nested.countElements(depth + 1)
			if err != nil {
				return 0, err
			}
			count += nestedCount
		}
	}
	return count, nil
}

type tupleFlattener struct {
	arena
	output []C.tillerkv_element
}

func (f *tupleFlattener) appendElement(kind C.uint32_t, integer int64, bytes []byte) {
	f.output = append(f.output, C.tillerkv_element{kind: kind, integer: C.int64_t(integer), bytes: f.exportBytes(bytes)})
}

func (f *tupleFlattener) appendElements(elements Tuple) (err error) {
	for index := 0; index < len(elements) && err == nil; index++ {
		switch value := elements[index].(type) {
		case nil:
			f.appendElement(C.TILLERKV_ELEMENT_NULL, 0, nil)
		case []byte:
			f.appendElement(C.TILLERKV_ELEMENT_BYTES, 0, value)
		case Tuple:
			f.appendElement(C.TILLERKV_ELEMENT_TUPLE, int64(len(value)), nil)
			err = f.appendElements(value)
		case *big.Int:
			f.appendElement(C.TILLERKV_ELEMENT_BIG_INTEGER, int64(value.Sign()), value.Bytes())
		case float32:
			f.output = append(f.output, C.tillerkv_element{kind: C.TILLERKV_ELEMENT_FLOAT, float_value: C.float(value)})
		case float64:
			f.output = append(f.output, C.tillerkv_element{kind: C.TILLERKV_ELEMENT_DOUBLE, double_value: C.double(value)})
		case UUID:
			f.appendElement(C.TILLERKV_ELEMENT_UUID, 0, value[:])
		case Versionstamp:
			f.appendElement(C.TILLERKV_ELEMENT_VERSIONSTAMP, 0, value[:])
		default:
			err = f.appendScalar(reflect.ValueOf(value))
		}
	}
	return err
}

// appendScalar also accepts defined types, such as "type PlayerID int64".
func (f *tupleFlattener) appendScalar(value reflect.Value) error {
	switch {
	case value.Kind() == reflect.String:
		f.appendElement(C.TILLERKV_ELEMENT_TEXT, 0, []byte(value.String()))
	case value.CanInt():
		f.appendElement(C.TILLERKV_ELEMENT_INTEGER, value.Int(), nil)
	case value.CanUint() && value.Uint() <= math.MaxInt64:
		f.appendElement(C.TILLERKV_ELEMENT_INTEGER, int64(value.Uint()), nil)
	case value.CanUint():
		f.appendElement(C.TILLERKV_ELEMENT_BIG_INTEGER, 1, new(big.Int).SetUint64(value.Uint()).Bytes())
	case value.Kind() == reflect.Bool && value.Bool():
		f.appendElement(C.TILLERKV_ELEMENT_BOOLEAN, 1, nil)
	case value.Kind() == reflect.Bool:
		f.appendElement(C.TILLERKV_ELEMENT_BOOLEAN, 0, nil)
	default:
		return &Error{Code: ErrInvalidArgument, Message: "a tuple cannot hold an element of type " + value.Type().String()}
	}
	return nil
}

// takeElement removes one element from the front of remaining, with those that are nested in it.
func takeElement(remaining *[]C.tillerkv_element) any {
	element := (*remaining)[0]
	*remaining = (*remaining)[1:]
	switch element.kind {
	case C.TILLERKV_ELEMENT_BYTES:
		return copyBytes(element.bytes)
	case C.TILLERKV_ELEMENT_TEXT:
		return string(sliceBytes(element.bytes))
	case C.TILLERKV_ELEMENT_TUPLE:
		nested := make(Tuple, element.integer)
		for index := range nested {
			nested[index] = takeElement(remaining)
		}
		return nested
	case C.TILLERKV_ELEMENT_INTEGER:
		return int64(element.integer)
	case C.TILLERKV_ELEMENT_BIG_INTEGER:
		magnitude := new(big.Int).SetBytes(sliceBytes(element.bytes))
		return magnitude.Mul(magnitude, big.NewInt(int64(element.integer)))
	case C.TILLERKV_ELEMENT_FLOAT:
		return float32(element.float_value)
	case C.TILLERKV_ELEMENT_DOUBLE:
		return float64(element.double_value)
	case C.TILLERKV_ELEMENT_BOOLEAN:
		return element.integer != 0
	case C.TILLERKV_ELEMENT_UUID:
		return *(*UUID)(sliceBytes(element.bytes))
	case C.TILLERKV_ELEMENT_VERSIONSTAMP:
		return *(*Versionstamp)(sliceBytes(element.bytes))
	}
	return nil
}
