package tillerkv

// #cgo LDFLAGS: -ltillerkv
// #include <stdlib.h>
// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"runtime"
	"unsafe"
)

// A handle releases its object when it is garbage-collected. Keep it alive during each C call that takes id.
type handle struct {
	id C.tillerkv_handle
	// Set only for an attempt of Run. Every handle needs a pointer, because the allocator combines small objects without
	// one, which delays their finalizers without bound.
	attempt *attemptState
}

func newHandle(id C.tillerkv_handle) *handle {
	created := &handle{id: id}
	runtime.SetFinalizer(created, (*handle).releaseObject)
	return created
}

func (h *handle) releaseObject() { C.tillerkv_release_handle(h.id) }

// checkError converts and frees the result of a C call on h.
func (h *handle) checkError(nativeError *C.tillerkv_error) error {
	runtime.KeepAlive(h)
	if nativeError == nil {
		return nil
	}
	defer C.tillerkv_free_error(nativeError)
	return convertError(nativeError)
}

// The address of every empty byte string that is present.
var emptyData C.char

// viewBytes returns a view that a C call can take by value, and not through a pointer. A nil slice is absent.
func viewBytes(bytes []byte) C.tillerkv_bytes {
	switch {
	case bytes == nil:
		return C.tillerkv_bytes{}
	case len(bytes) == 0:
		return C.tillerkv_bytes{data: &emptyData}
	}
	return C.tillerkv_bytes{data: (*C.char)(unsafe.Pointer(&bytes[0])), size: C.size_t(len(bytes))}
}

func sliceBytes(bytes C.tillerkv_bytes) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(bytes.data)), bytes.size)
}

// copyBytes returns nil only if bytes is absent.
func copyBytes(bytes C.tillerkv_bytes) []byte {
	if bytes.data == nil {
		return nil
	}
	return append([]byte{}, sliceBytes(bytes)...)
}

// A value that the application retains keeps at most this many bytes of its neighbors alive.
const maxPoolBytes = 8 << 10

// A bytePool copies many byte strings with few allocations.
type bytePool struct {
	free       []byte
	totalBytes int
}

func (p *bytePool) copyBytes(bytes C.tillerkv_bytes) []byte {
	size := int(bytes.size)
	if size == 0 || size > maxPoolBytes/8 {
		return copyBytes(bytes)
	}
	if p.totalBytes += size; p.totalBytes > maxPoolBytes {
		p.totalBytes = maxPoolBytes
	}
	if size > len(p.free) {
		p.free = make([]byte, p.totalBytes)
	}
	copied := p.free[:size:size]
	p.free = p.free[copy(copied, sliceBytes(bytes)):]
	return copied
}

// An arena is C memory for the arrays of one call, which cgo forbids to contain Go pointers.
type arena struct {
	blocks     []unsafe.Pointer
	free       []byte
	totalBytes int
}

func (a *arena) freeBlocks() {
	for _, block := range a.blocks {
		C.free(block)
	}
}

// allocateArray returns count zeroed elements, and their address.
func allocateArray[T any](a *arena, count int) ([]T, *T) {
	const alignment, minBlockBytes = 8, 512
	var element T
	size := (count*int(unsafe.Sizeof(element)) + alignment - 1) / alignment * alignment
	a.totalBytes += size
	if size >= len(a.free) {
		blockBytes := minBlockBytes + a.totalBytes
		block := C.malloc(C.size_t(blockBytes))
		a.blocks = append(a.blocks, block)
		a.free = unsafe.Slice((*byte)(block), blockBytes)
	}
	// The garbage collector's write barrier reads the previous value of a pointer.
	allocated := a.free[:size]
	for index := range allocated {
		allocated[index] = 0
	}
	first := (*T)(unsafe.Pointer(&a.free[0]))
	a.free = a.free[size:]
	return unsafe.Slice(first, count), first
}

// exportSlice returns a C array with convert(input) for each of inputs.
func exportSlice[T, Element any](a *arena, inputs []T, convert func(T) Element) *Element {
	elements, first := allocateArray[Element](a, len(inputs))
	for index, input := range inputs {
		elements[index] = convert(input)
	}
	return first
}

func (a *arena) exportBytes(bytes []byte) C.tillerkv_bytes {
	copied, _ := allocateArray[byte](a, len(bytes))
	if copy(copied, bytes) == 0 {
		return C.tillerkv_bytes{}
	}
	return viewBytes(copied)
}

func convertSlice[Element, T any](elements []Element, convert func(Element) T) []T {
	converted := make([]T, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func getOptions[Options any](options *Options) (value Options) {
	if options != nil {
		value = *options
	}
	return value
}

func getOrDefault[T comparable](value, defaultValue T) T {
	var zero T
	if value == zero {
		return defaultValue
	}
	return value
}
