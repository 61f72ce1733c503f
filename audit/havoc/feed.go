package havoc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// These episodes need Features.Feed.
var feedEpisodes = []string{"feed-loss", "feed-black", "failover", "failover-two-sites"}

const (
	feedChannel = "feed"
	feedPorts   = 90 // how far after the cluster's first port the sites listen
	datagram    = 7 * 188
)

// signal is what a site gets from the primary head end.
type signal int

const (
	programme signal = iota
	black            // with the programme's timestamps
	nothing
)

// feed is two head ends, which send numbered pictures to every site as MPEG-TS over UDP.
type feed struct {
	socket          net.PacketConn
	primary, backup headEnd
	starts          int

	mu      sync.Mutex
	signals map[string]signal // by site
}

type headEnd struct {
	sites  map[string]net.Addr
	ffmpeg *exec.Cmd
}

func (c *Cluster) addFeed(file object) error {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	c.feed = &feed{socket: socket, signals: map[string]signal{}}
	keys, port := object{}, c.Port+feedPorts
	for key, h := range map[string]*headEnd{"input": &c.feed.primary, "backup": &c.feed.backup} {
		urls := object{}
		h.sites, keys[key] = map[string]net.Addr{}, urls
		for _, site := range objects(file, "sites") {
			name, address := site["name"].(string), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}
			h.sites[name], urls[name] = address, "udp://"+address.String()
			port++
		}
	}
	addFedChannel(file, feedChannel, keys)
	return errors.Join(c.feed.start(&c.feed.backup), c.feed.start(&c.feed.primary))
}

// addFedChannel adds a channel with a small ladder of its own. It names an epoch, since the audit would not hear of one that it was dealt.
func addFedChannel(file object, name string, feed object) (channel object) {
	video := func(name string, width, height int) object {
		return object{"name": name, "kind": "video", "rate": 25, "timescale": 25000, "width": width, "height": height, "bitrate": "200k"}
	}
	sound := object{"name": "audio", "kind": "audio", "timescale": 48000, "bitrate": "48k"}
	file["ladders"].(object)[name] = []object{video("180p", 320, 180), video("90p", 160, 90), sound}
	first := objects(file, "channels")[0]
	channel = object{"name": name, "ladder": name, "epoch": "1970-01-01T00:00:00.5Z", "start": first["start"], "feed": feed}
	if first["group"] != nil {
		channel["group"] = first["group"]
	}
	file["channels"] = append(file["channels"].([]any), channel)
	return channel
}

// start runs a head end under the next name, with timestamps of its own. The first name is record.Backup.
func (f *feed) start(h *headEnd) error {
	f.starts++
	bars := fmt.Sprintf("color=s=%dx2:r=25,format=gray,geq=lum='255*mod(floor((N+%d)/pow(2,X)),2)',scale=320:180:flags=neighbor,setsar=1,format=yuv420p,realtime",
		record.Bars, f.starts<<record.FrameBits)
	h.ffmpeg = exec.Command("ffmpeg", "-v", "error", "-nostdin", "-filter_complex_threads", "1", "-filter_complex",
		bars+",split[v0][dark];[dark]drawbox=c=black:t=fill[v1];sine=r=48000:samples_per_frame=1152,asplit[a0][a1]")
	h.ffmpeg.Stderr = os.Stderr
	for _, s := range []signal{programme, black} {
		h.ffmpeg.Args = append(h.ffmpeg.Args, strings.Fields(fmt.Sprintf(
			"-map [v%d] -map [a%[1]d] -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -g 25 -c:a mp2 -b:a 64k -pes_payload_size 0 -output_ts_offset %d -flush_packets 1 -f mpegts pipe:%d",
			s, 1000*f.starts, 3+s))...)
		from, to, err := os.Pipe()
		if err != nil {
			return err
		}
		defer to.Close()
		h.ffmpeg.ExtraFiles = append(h.ffmpeg.ExtraFiles, to)
		go f.distribute(h, s, from)
	}
	return h.ffmpeg.Start()
}

// distribute sends one of a head end's signals to the sites that are to get it.
func (f *feed) distribute(h *headEnd, s signal, from *os.File) {
	defer from.Close()
	packets := make([]byte, datagram)
	for {
		if _, err := io.ReadFull(from, packets); err != nil {
			return
		}
		f.mu.Lock()
		for site, address := range h.sites {
			if h == &f.primary && s == f.signals[site] || h == &f.backup && s == programme {
				_, _ = f.socket.WriteTo(packets, address) // the encoder may be down
			}
		}
		f.mu.Unlock()
	}
}

func (h *headEnd) stop() {
	if h.ffmpeg.Process != nil {
		_ = h.ffmpeg.Process.Kill() // it may have ended
		_ = h.ffmpeg.Wait()
	}
}

func (f *feed) close() {
	f.primary.stop()
	f.backup.stop()
	f.socket.Close()
}

// spoil gives some sites another signal for a time. It is not noted: another site has the programme, so it excuses nothing.
func (s *stage) spoil(delay, length time.Duration, with signal, sites ...string) {
	set := func(to signal) {
		s.feed.mu.Lock()
		defer s.feed.mu.Unlock()
		for _, site := range sites {
			s.feed.signals[site] = to
		}
	}
	s.group.Go(func() error {
		wait(s.ctx, delay)
		set(with)
		wait(s.ctx, length)
		set(programme)
		return nil
	})
}

func feedLoss(s *stage, a, b, c string) {
	s.spoil(0, s.between(0.2, 1), nothing, a)
	s.spoil(s.between(7, 8), s.between(0.2, 1), nothing, b, c)
	s.spoil(s.between(15, 16), s.between(3, 6), nothing, a, b)
}

func feedBlack(s *stage, a, b, c string) {
	s.spoil(0, s.between(5, 7), black, a)
	s.spoil(s.between(14, 15), s.between(5, 7), black, b, c)
}

// failover stops the primary head end, and starts it again with other timestamps.
func failover(s *stage, _, _, _ string) {
	delay, length := s.between(3, 5), s.between(8, 12)
	s.group.Go(func() error {
		wait(s.ctx, delay)
		from := time.Now()
		s.feed.primary.stop()
		wait(s.ctx, length)
		s.Note(record.Fault{Kind: record.NoPrimary, Channels: []string{feedChannel}, From: from, To: time.Now()})
		return s.feed.start(&s.feed.primary)
	})
	s.rest(delay + length + 15*time.Second)
}

func failoverTwoSites(s *stage, a, b, c string) {
	s.after(0, s.kill(s.between(10, 20)), s.at(a, layout.Store, layout.Encoder)...)
	failover(s, a, b, c)
}
