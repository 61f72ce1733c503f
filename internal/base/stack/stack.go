// Package stack spares a short-lived goroutine the cost of growing its stack by steps.
//
// The runtime doubles a stack whenever it runs out, and each time walks and adjusts every frame on it. A goroutine that goes deep,
// as any does that makes an HTTP request, pays for that three times. While the stack is still empty, it costs next to nothing.
package stack

// never is false, which the compiler cannot know.
var never bool

// Grow makes the caller's stack 16 KiB, if it is smaller.
//
//go:noinline
func Grow() {
	if never {
		var frame [10 << 10]byte // the room is made on entry, and this is not cleared unless it is reached
		use(frame[:])
	}
}

//go:noinline
func use([]byte) {}
