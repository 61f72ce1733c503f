package late

import (
	"testing"

	"lockstep/internal/outcome"
)

// BenchmarkFullBook times what must stay quick however many slots there are, since the store's lock is held meanwhile.
func BenchmarkFullBook(b *testing.B) {
	var book Book
	v := outcome.Of([]byte("late"))
	for n := range int64(MaxSlots) {
		key := Key{Channel: uint64(n % 100), Slot: n}
		book.Take(key, Copy{Value: v}, Origin{}, 0)
	}
	b.Run("a packager asks", func(b *testing.B) {
		for b.Loop() {
			book.ChannelsDueTo(Archive{"north", 1})
		}
	})
}
