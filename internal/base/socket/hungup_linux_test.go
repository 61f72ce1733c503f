package socket

import (
	"testing"
	"time"
)

func TestAHangUpShowsBehindUnreadBytes(t *testing.T) {
	l := listen(t, 1)
	caller := dial(t, l)
	c := accept(t, l)
	_, err := caller.Write([]byte("hello"))
	if err != nil || c.HungUp() {
		t.Fatalf("a caller that waits has hung up, or failed with %v", err)
	}
	caller.Close()
	for end := time.Now().Add(time.Minute); !c.HungUp(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("its hanging up does not show")
		}
	}
}
