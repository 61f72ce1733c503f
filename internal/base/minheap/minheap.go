// Package minheap is a priority queue that does not box its items.
package minheap

// Heap holds its first item at index 0. The zero value is empty. The order of items that tie depends
// only on the sequence of pushes and pops.
type Heap[T interface{ Before(T) bool }] []T

// Push adds an item. It allocates only to grow the slice.
func (h *Heap[T]) Push(item T) {
	*h = append(*h, item)
	items := *h
	for i := len(items) - 1; i > 0; {
		parent := (i - 1) / 2
		if !items[i].Before(items[parent]) {
			break
		}
		items[i], items[parent] = items[parent], items[i]
		i = parent
	}
}

// Pop removes and returns the first item. The heap must not be empty.
func (h *Heap[T]) Pop() T {
	items, last := *h, len(*h)-1
	first := items[0]
	items[0] = items[last]
	clear(items[last:])
	*h = items[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && items[child+1].Before(items[child]) {
			child++
		}
		if !items[child].Before(items[i]) {
			break
		}
		items[i], items[child] = items[child], items[i]
	}
	return first
}
