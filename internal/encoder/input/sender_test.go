package input

import (
	"net/netip"
	"testing"
	"time"
)

func TestOneSenderOfAPortIsTakenAtATime(t *testing.T) {
	// Each letter is 100 ms, and a dot is that of silence. Letters have their own ports and RTP sources.
	for _, c := range []struct {
		name, sent, want string
		bare, rival      bool
	}{
		{name: "a second sender", sent: "aababababab", want: "aaaaaa", rival: true},
		{name: "the same with no RTP", sent: "aababababab", want: "aaaaaa", bare: true, rival: true},
		{name: "a sender that restarts at once", sent: "aabbbbbb", want: "aabbbbbb"},
		{name: "the first of two stops", sent: "ababbbbb", want: "aabbbbb", rival: true},
		{name: "both pause, and the second is heard first", sent: "abab........baba", want: "aaaa", rival: true},
		{name: "both pause, and only the second goes on", sent: "aba........bbbbbb", want: "aabbbbbb", rival: true},
		{name: "a sender that restarts after a pause", sent: "aa........b", want: "aab"},
	} {
		var port oneSender
		got, sawRival := "", false
		for i, letter := range []byte(c.sent) {
			if letter == '.' {
				continue
			}
			p := wrapped(uint32(letter), int(letter))
			if c.bare {
				p = []byte{syncByte, letter}
			}
			ready, rival := port.offer(nil, p, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(letter)), time.UnixMilli(int64(100*i)))
			for _, p := range ready {
				got += string(p[len(p)-1])
			}
			sawRival = sawRival || rival.IsValid()
		}
		if got != c.want || sawRival != c.rival {
			t.Errorf("%s: %s is passed on, and a rival is seen: %t", c.name, got, sawRival)
		}
	}
}

func TestOnlyAnAddressThatRepeatsAStreamIsItsSecondPath(t *testing.T) {
	const count = 600 // of each, 10 ms apart
	packet := func(n int, programme byte) []byte {
		p := wrapped(0, n)
		p[len(p)-1] = programme
		return p
	}
	for name, c := range map[string]struct {
		second  func(n int) []byte
		isRival bool
	}{
		"one beside it":             {func(n int) []byte { return packet(n, 'a') }, false},
		"one that trails":           {func(n int) []byte { return packet(n-190, 'a') }, false},
		"one that leads":            {func(n int) []byte { return packet(n+150, 'a') }, false},
		"a rival that is behind":    {func(n int) []byte { return packet(n-15000, 'b') }, true},
		"a rival that is ahead":     {func(n int) []byte { return packet(n+15000, 'b') }, true},
		"a rival that overtakes it": {func(n int) []byte { return packet(2*n-300, 'b') }, true},
	} {
		var port oneSender
		passed, sawRival := map[byte]int{}, false
		for n := range count {
			for from, p := range [][]byte{packet(n, 'a'), c.second(n)} {
				ready, rival := port.offer(nil, p, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+from)), time.UnixMilli(int64(10*n)))
				for _, p := range ready {
					passed[p[len(p)-1]]++
				}
				sawRival = sawRival || rival.IsValid()
			}
		}
		if isPath := passed['a'] > count*3/2; sawRival != c.isRival || isPath == c.isRival || passed['b'] > 0 {
			t.Errorf("with %s, %v are passed on, and a rival is seen: %t", name, passed, sawRival)
		}
	}
}
