package input

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestOneSenderOfAPortIsTakenAtATime(t *testing.T) {
	// Each letter is 100 ms, and a dot is that of silence. Letters have their own ports and RTP sources, but a capital is a second path of the same source.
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
		{name: "one stream over two paths", sent: "aAaAaA", want: "aAaAaA"},
	} {
		var port oneSender
		got, sawRival := "", false
		for i, letter := range []byte(c.sent) {
			if letter == '.' {
				continue
			}
			p := wrapped(uint32(strings.ToLower(c.sent)[i]), int(letter))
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
