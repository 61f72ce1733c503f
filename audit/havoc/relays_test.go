package havoc

import (
	"net"
	"testing"
	"time"

	"lockstep/audit/layout"
)

func TestMain(m *testing.M) {
	ServeRelays()
	m.Run()
}

func TestACutHoldsOnlyItsOwnLink(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var n network
	defer func() {
		if err := n.close(); err != nil {
			t.Error(err)
		}
	}()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	connect := func(from string) (near, far net.Conn) {
		address, err := n.open(Link{From: from, To: layout.Node{Place: "c", Address: listener.Addr().String()}})
		must(err)
		near, err = net.Dial("tcp", address)
		must(err)
		far, err = listener.Accept()
		must(err)
		t.Cleanup(func() { near.Close(); far.Close() })
		return near, far
	}
	arrives := func(at net.Conn, patience time.Duration) bool {
		must(at.SetReadDeadline(time.Now().Add(patience)))
		size, _ := at.Read(make([]byte, 1))
		return size == 1
	}
	a, fromA := connect("a")
	b, fromB := connect("b")
	must(n.cut(Cut{[]string{"a"}, []string{"c"}, 1}))
	for _, c := range []net.Conn{a, b} {
		_, err := c.Write([]byte{1})
		must(err)
	}
	if !arrives(fromB, time.Minute) || arrives(fromA, 200*time.Millisecond) {
		t.Error("the cut must hold a's byte alone")
	}
	must(n.cut(Cut{[]string{"a"}, []string{"c"}, -1}))
	if !arrives(fromA, time.Minute) {
		t.Error("the byte was lost")
	}
}

func TestALimitSlowsOnlyItsOwnLink(t *testing.T) {
	r := Relay{busy: map[[2]string]time.Time{}, limit: Limit{[2]string{"a", "b"}, 100}}
	for _, c := range []struct {
		from, to string
		size     int
		want     time.Duration
	}{
		{"a", "b", 6000, time.Minute}, {"a", "b", 6000, 2 * time.Minute}, {"b", "a", 6000, time.Minute}, {"a", "c", 6000, 0}, {"a", "b", 10, 0},
	} {
		if got := r.queue([2]string{c.from, c.to}, c.size); got.Round(time.Minute) != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
