// Package paging keeps values in immutable pages outside the heap, and the recently used ones decoded in a cache.
package paging

import (
	"container/list"
	"fmt"
)

// ID is a truncated hash of the content of a page.
type ID [16]byte

// Store holds pages.
type Store interface {
	// PutPage stores a copy of data.
	PutPage(data []byte) ID
	// GetPage returns verified content, which the caller may retain.
	GetPage(ID) ([]byte, error)
	// PrefetchPage announces a GetPage, so that it need not wait for the disk.
	PrefetchPage(ID)
}

// Format converts between values and pages.
type Format[Value any] interface {
	EncodePage(Value) []byte
	DecodePage([]byte) (Value, error)
	// EstimateMemory returns the bytes that a decoded value takes.
	EstimateMemory(Value) int
}

// ReadError is the value with which Cache.Load panics. An operation that lacks a page
// must have no further effect, so it unwinds to a function that has deferred Recover.
type ReadError struct {
	ID    ID
	Cause error
}

func (e *ReadError) Error() string { return fmt.Sprintf("read page %x: %v", e.ID, e.Cause) }

func (e *ReadError) Unwrap() error { return e.Cause }

// Recover ends a panic with a ReadError, which Cache.Err then returns. It must be deferred directly.
func Recover() {
	cause := recover()
	if _, isReadError := cause.(*ReadError); cause != nil && !isReadError {
		panic(cause)
	}
}

// Page refers to one value. The zero value is ready for Cache.Store. A Page must not be copied.
type Page[Value any] struct {
	id ID
	// cached is nil while the value is only in the Store.
	cached *cachedValue[Value]
}

// NewPage returns the page with the content id.
func NewPage[Value any](id ID) Page[Value] { return Page[Value]{id: id} }

// IsCached reports whether Cache.Load needs no read.
func (p *Page[Value]) IsCached() bool { return p.cached != nil }

type cachedValue[Value any] struct {
	value     Value
	costBytes int
	// isDirty means that the page's id is not that of value.
	isDirty bool
	element *list.Element
}

// Cache holds decoded pages up to a limit, and evicts the least recently used one.
type Cache[Value any] struct {
	store                 Store
	format                Format[Value]
	limitBytes, usedBytes int
	// pages has a *Page in each element, the most recently used one first.
	pages list.List
	err   error
}

// NewCache returns an empty cache. It always keeps the last page, whatever its size.
func NewCache[Value any](store Store, format Format[Value], limitBytes int) *Cache[Value] {
	return &Cache[Value]{store: store, format: format, limitBytes: limitBytes}
}

// Err returns the last ReadError, or nil.
func (c *Cache[Value]) Err() error { return c.err }

// Load returns the value of page, or panics with a ReadError. A caller that modifies the value must Store it.
func (c *Cache[Value]) Load(page *Page[Value]) Value {
	if page.cached != nil {
		c.pages.MoveToFront(page.cached.element)
		return page.cached.value
	}
	var value Value
	data, err := c.store.GetPage(page.id)
	if err == nil {
		value, err = c.format.DecodePage(data)
	}
	if err != nil {
		c.err = &ReadError{ID: page.id, Cause: err}
		panic(c.err)
	}
	c.insertValue(page, &cachedValue[Value]{value: value})
	return value
}

// Prefetch announces a Load.
func (c *Cache[Value]) Prefetch(page *Page[Value]) {
	if page.cached == nil {
		c.store.PrefetchPage(page.id)
	}
}

// Store replaces the value of page. It is encoded when it is evicted or flushed.
func (c *Cache[Value]) Store(page *Page[Value], value Value) {
	c.Discard(page)
	c.insertValue(page, &cachedValue[Value]{value: value, isDirty: true})
}

// Write returns a new page with value, which it does not cache.
func (c *Cache[Value]) Write(value Value) Page[Value] {
	return NewPage[Value](c.store.PutPage(c.format.EncodePage(value)))
}

// Flush puts the value of page in the Store unless it is there, and returns its ID.
func (c *Cache[Value]) Flush(page *Page[Value]) ID {
	if page.cached != nil && page.cached.isDirty {
		page.id, page.cached.isDirty = c.Write(page.cached.value).id, false
	}
	return page.id
}

// Discard drops the cached value of page without a Flush.
func (c *Cache[Value]) Discard(page *Page[Value]) {
	if page.cached != nil {
		c.pages.Remove(page.cached.element)
		c.usedBytes, page.cached = c.usedBytes-page.cached.costBytes, nil
	}
}

func (c *Cache[Value]) insertValue(page *Page[Value], cached *cachedValue[Value]) {
	cached.costBytes = c.format.EstimateMemory(cached.value)
	for c.pages.Len() > 0 && c.usedBytes+cached.costBytes > c.limitBytes {
		oldest, _ := c.pages.Back().Value.(*Page[Value])
		c.Flush(oldest)
		c.Discard(oldest)
	}
	cached.element, page.cached = c.pages.PushFront(page), cached
	c.usedBytes += cached.costBytes
}
