package input

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pion/rtp"

	"lockstep/internal/media/mpegts"
)

type recorded [][]byte

func (*recorded) Close() error { return nil }

func (r *recorded) next() (p []byte, missing uint32, err error) {
	if len(*r) == 0 {
		return nil, 0, io.EOF
	}
	p, *r = (*r)[0], (*r)[1:]
	return p, 0, nil
}

// wrapped is a sender's nth datagram. Its numbers wrap at the third.
func wrapped(sender uint32, n int) []byte {
	payload := bytes.Repeat([]byte{byte(n)}, mpegts.PacketSize)
	payload[0] = syncByte
	header := rtp.Header{Version: 2, PayloadType: 33, SequenceNumber: uint16(n - 3), SSRC: sender, CSRC: make([]uint32, n&1)}
	datagram, _ := rtp.Packet{Header: header, Payload: payload}.Marshal()
	return datagram
}

func TestRTPIsPutInOrderAndItsLossesAreKnown(t *testing.T) {
	var overtaking []int
	for n := range reorderWindow + 1 {
		overtaking = append(overtaking, 4+n)
	}
	for _, c := range []struct {
		name string
		sent []int // from 1,000 on they are another sender's
		want string
	}{
		{"in order", []int{0, 1, 2, 3, 4}, "0 1 2 3 4"},
		{"swapped and repeated", []int{0, 2, 4, 2, 3, 1, 1, 5}, "0 1 2 3 4 5"},
		{"lost, and then too late", slices.Concat([]int{0, 1}, overtaking, []int{2, 21}), "0 1 (2 lost) 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21"},
		{"a new sender", []int{7, 8, 1024, 1025}, "7 8 0 1"},
		{"a sender that counts anew", []int{200, 201, 5, 6}, "200 201 5 6"},
		{"one from far behind", []int{200, 201, 5, 202, 6, 203}, "200 201 202 203"},
		{"one of another sender's", []int{7, 9, 1024, 8}, "7 8 9"},
		{"a sender that does not count", []int{7, 7, 7}, "7 7 7"},
	} {
		var sent recorded
		for _, n := range c.sent {
			sent = append(sent, wrapped(uint32(n/1000), n%1024))
		}
		var got []string
		from := &rtpDatagrams{datagrams: &sent}
		for p, missing, err := from.next(); err == nil; p, missing, err = from.next() {
			if missing > 0 {
				got = append(got, fmt.Sprintf("(%d lost)", missing))
			}
			got = append(got, fmt.Sprint(p[1]))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", c.name, got, c.want)
		}
	}
}

func TestWhatSharesAnRTPPortCostsNothing(t *testing.T) {
	stamped := func(n int) []byte {
		p := wrapped(1, n)
		binary.BigEndian.PutUint32(p[4:], uint32(240*n))
		return p
	}
	for name, beside := range map[string]func(n int) [][]byte{
		"error correction":         func(n int) [][]byte { return [][]byte{append(wrapped(0, n), make([]byte, 16)...)} },
		"an empty datagram":        func(int) [][]byte { return [][]byte{{}} },
		"a probe":                  func(int) [][]byte { return [][]byte{[]byte("hello")} },
		"a second path, in bursts": func(n int) [][]byte { return [][]byte{stamped(n - 152), stamped(n - 151), stamped(n - 150)} },
		"one from far ahead":       func(n int) [][]byte { return [][]byte{stamped(n + 5000)} },
	} {
		var sent recorded
		var want, got []byte
		for n := 200; n < 400; n++ {
			if sent, want = append(sent, stamped(n)), append(want, byte(n)); n%3 == 0 {
				sent = append(sent, beside(n)...)
			}
		}
		_ = drain(t.Context(), &rtpDatagrams{datagrams: &sent}, func(p []byte) { got = append(got, p[max(len(p)-1, 0):]...) })
		if !bytes.Equal(got, want) {
			t.Errorf("beside %s, %v arrive", name, got)
		}
	}
}

// ffmpeg stamps each datagram with the time at which its picture is shown. So many share a stamp, and B-frames take it back.
func TestASecondPathCostsNothingWhereTimestampsAreOutOfOrder(t *testing.T) {
	stamped := func(n int) []byte {
		p, picture := wrapped(1, n), n/160
		binary.BigEndian.PutUint32(p[4:], uint32(3600*(picture+[]int{3, -1, -1, -1}[picture%4])))
		return p
	}
	var sent recorded
	var want, got []byte
	for n := range 2000 {
		if sent, want = append(sent, stamped(n)), append(want, byte(n)); n > 152 && n%3 == 0 {
			sent = append(sent, stamped(n-152), stamped(n-151), stamped(n-150))
		}
	}
	_ = drain(t.Context(), &rtpDatagrams{datagrams: &sent}, func(p []byte) { got = append(got, p[max(len(p)-1, 0):]...) })
	if !bytes.Equal(got, want) {
		t.Errorf("%d datagrams arrive, want the %d in order", len(got), len(want))
	}
}

func TestACaptureThatIsPlayedAgainIsNotTakenForASecondPath(t *testing.T) {
	const datagrams, ticksApart = 1000, 900
	var sent recorded
	var want, got []byte
	for n := range 2 * datagrams {
		n %= datagrams
		p := wrapped(1, n)
		binary.BigEndian.PutUint32(p[4:], uint32(n*ticksApart))
		sent, want = append(sent, p), append(want, byte(n))
	}
	_ = drain(t.Context(), &rtpDatagrams{datagrams: &sent}, func(p []byte) { got = append(got, p[max(len(p)-1, 0):]...) })
	if !bytes.Equal(got, want) {
		t.Errorf("%d datagrams arrive, want the %d in order", len(got), len(want))
	}
}

func TestARestartedSenderIsNotTakenForASecondPath(t *testing.T) {
	var sent recorded
	for run := range 2 {
		for n := range 1000 - 990*run {
			p := wrapped(1, n)
			binary.BigEndian.PutUint32(p[4:], uint32(n*90))
			p[len(p)-1] = byte(run)
			sent = append(sent, p)
		}
	}
	restarted := 0
	_ = drain(t.Context(), &rtpDatagrams{datagrams: &sent}, func(p []byte) { restarted += bytes.Count(p[max(len(p)-1, 0):], []byte{1}) })
	if restarted != 10 {
		t.Errorf("%d of the 10 datagrams since the restart have arrived", restarted)
	}
}

func TestASecondPathMayRepeatWhatTheFirstLostAfterTheNumbersHaveWrapped(t *testing.T) {
	const datagrams, lostFrom, lost, trail = 70_000, 69_000, 5, 300
	stamped := func(n int) []byte {
		p := wrapped(1, n)
		binary.BigEndian.PutUint32(p[4:], uint32(n*90))
		return p
	}
	var sent recorded
	for n := range datagrams {
		if n < lostFrom || n >= lostFrom+lost {
			sent = append(sent, stamped(n))
		}
		for i := 0; n == lostFrom+trail && i < lost; i++ {
			sent = append(sent, stamped(lostFrom+i))
		}
	}
	got, from := 0, &rtpDatagrams{datagrams: &sent}
	for _, _, err := from.next(); err == nil; _, _, err = from.next() {
		got++
	}
	if got != datagrams-lost {
		t.Errorf("%d datagrams arrive, want %d", got, datagrams-lost)
	}
}

func TestABareStreamIsNotTakenForRTPWhereverItIsCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	stream := bytes.Repeat(append([]byte{syncByte}, bytes.Repeat([]byte{0x80}, mpegts.PacketSize-1)...), 20_000)
	var sent recorded
	for rest := stream; len(rest) > 0; {
		size := 1472
		if random.IntN(3) == 0 { // the end of a picture, at which ffmpeg sends what it has
			size = len(rest)%mpegts.PacketSize + mpegts.PacketSize
		}
		size = min(size, len(rest))
		sent, rest = append(sent, rest[:size]), rest[size:]
	}
	var got []byte
	_ = drain(t.Context(), &rtpDatagrams{datagrams: &sent}, func(p []byte) { got = append(got, p...) })
	if !bytes.Equal(got, stream) {
		t.Errorf("%d bytes of %d arrive", len(got), len(stream))
	}
}

func FuzzRTP(f *testing.F) {
	f.Add(wrapped(1, 0), wrapped(1, 2), wrapped(1, 1))
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		got := 0
		_ = drain(t.Context(), &rtpDatagrams{datagrams: &recorded{a, b, c}}, func(p []byte) { got += len(p) })
		if got > len(a)+len(b)+len(c) {
			t.Errorf("%d bytes come out", got)
		}
	})
}
