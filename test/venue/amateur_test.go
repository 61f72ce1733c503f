//go:build system

package venue

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"lockstep/internal/media/mpegts"
	"lockstep/test/rig"
)

var seconds = flag.Int("seconds", 22, "how long each amateur sends for")

// amateur is a sender with one flaw.
type amateur struct {
	filters string
	options []string
	send    func(t *testing.T, e *event, film string) // nil for RTMP
	spoils  int                                       // how many of each 300 pictures may not be shown
	quiet   int                                       // for how many seconds at its end it sends no sound
}

func TestAnAmateursStreamAirs(t *testing.T) {
	inTurn(t)
	c, parts := start(t), map[string]func(*testing.T){}
	for name, a := range map[string]amateur{
		"busy-laptop":   {filters: "select='mod(n+1,100)'"},
		"slowing-down":  {filters: "select='lt(t,6)+gt(t,14)+mod(n,5)'"},
		"lost-packet":   {filters: "null", options: []string{"-muxrate", fmt.Sprint(muxRate)}, send: losingPackets, spoils: 2 * 47},
		"poor-uplink":   {filters: "null", send: overPoorUplink},
		"jitter":        {filters: "setpts='PTS+(0.1+0.011*(2*random(0)-1))/TB'"},
		"no-microphone": {filters: "null", options: []string{"-an"}, quiet: *seconds},
		"unplugged":     {filters: "null", options: []string{"-af", "atrim=end=9"}, quiet: *seconds - 9},
	} {
		sent := film(t, *seconds, a.filters, a.options...)
		parts[name] = func(t *testing.T) {
			e := c.book(t, name, nil)
			if a.send == nil {
				send(t, sent, e.push().RTMP[1]).Wait()
			} else {
				a.send(t, e, sent)
			}
			a.check(t, e, sent)
		}
	}
	together(t, parts)
}

func (a amateur) check(t *testing.T, e *event, film string) {
	until := time.Now().Add(2 * time.Second)
	pictures, pictureGaps := e.recording("video", until)
	sound, soundGaps := e.recording("audio", until)
	sent, err := os.ReadFile(film)
	rig.Must(t, err)
	shown, heard := numbers(t, pictures), levels(t, sound)
	lacked := slices.DeleteFunc(numbers(t, sent), func(number int) bool { return slices.Contains(shown, number) })
	if pictureGaps+soundGaps > 0 || len(lacked) > a.spoils**seconds/10 || max(len(heard)-len(shown)*100/rate, len(shown)*100/rate-len(heard)) > 4 {
		t.Fatalf("it lists %q and %q, and lacks the pictures %v", e.listed("video"), e.listed("audio"), lacked)
	}
	// The tone must never break off, and each second's mark must come with its picture.
	start, misplaced := slices.Index(shown, 1)-1, 0
	for at, number := range shown {
		if due := min(max(at-start, 0), *seconds*rate-1); number < due-1 || number > due+1 {
			misplaced++
		}
	}
	if misplaced > a.spoils**seconds/10 {
		t.Errorf("%d pictures are out of place in %v", misplaced, shown)
	}
	for i, level := range heard {
		const margin = 5 // hundredths of a second
		at := i - start*100/rate
		within := func(at, from, to int) bool { return from+margin <= at && at < to-margin }
		isRight := level > 0.06 && (!within(at%100, 0, 20) || level > 0.3) && (!within(at%100, 20, 100) || level < 0.3)
		if within(at, 0, *seconds*100-a.quiet*100) && !isRight || within(at, (*seconds-a.quiet)*100, len(heard)) && level > 0.01 {
			t.Fatalf("%d ms into the film the sound's level is %.2f", at*10, level)
		}
	}
}

const muxRate = 400_000

// losingPackets sends by SRT, and leaves out one packet of the pictures every 10 s.
func losingPackets(t *testing.T, e *event, film string) {
	stream, err := os.ReadFile(film)
	rig.Must(t, err)
	address, err := url.Parse(e.push().SRT[2])
	rig.Must(t, err)
	options := srt.DefaultConfig()
	options.StreamId = address.Query().Get("streamid")
	conn, err := srt.Dial("srt", address.Host, options)
	rig.Must(t, err)
	defer conn.Close()
	began, due, lossAt := time.Now(), time.Duration(0), 5*time.Second
	for datagram := range slices.Chunk(stream, mpegts.Datagram) {
		due += mpegts.Datagram * 8 * time.Second / muxRate
		time.Sleep(time.Until(began.Add(due)))
		if isPictures := datagram[1]&0x1f == 1 && datagram[2] == 0 && datagram[3]&0x10 != 0; isPictures && due > lossAt {
			datagram, lossAt = datagram[mpegts.PacketSize:], lossAt+10*time.Second
		}
		_, err := conn.Write(datagram)
		rig.Must(t, err)
	}
	time.Sleep(time.Second) // gosrt closes without sending what it holds
}

// overPoorUplink sends by SRT over a path that has an 80 ms round trip, and loses one packet in fifty each way.
func overPoorUplink(t *testing.T, e *event, film string) {
	address, err := url.Parse(e.push().SRT[0])
	rig.Must(t, err)
	gateway, err := net.ResolveUDPAddr("udp", address.Host)
	rig.Must(t, err)
	path, err := net.ListenUDP("udp", &net.UDPAddr{IP: gateway.IP})
	rig.Must(t, err)
	defer path.Close()
	var sender atomic.Pointer[net.UDPAddr]
	go func() {
		for random := rand.New(rand.NewPCG(1, 2)); ; {
			packet := make([]byte, 1500)
			size, from, err := path.ReadFromUDP(packet)
			if err != nil {
				return
			}
			to := sender.Load()
			if from.Port != gateway.Port {
				sender.Store(from)
				to = gateway
			}
			// SRT never repeats the packet that closes it. Without that one, the last segment is only a late copy.
			if closes := binary.BigEndian.Uint16(packet) == 0x8005; random.IntN(50) > 0 || closes {
				time.AfterFunc(40*time.Millisecond, func() { _, _ = path.WriteToUDP(packet[:size], to) })
			}
		}
	}()
	address.Host = path.LocalAddr().String()
	send(t, film, address.String()).Wait()
	time.Sleep(time.Second) // for what is on the path
}
