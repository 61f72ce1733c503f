package havoc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// These episodes need Features.Push.
var pushEpisodes = []string{"reconnect", "gateway-killed", "gateway-paused", "gateway-cut-off", "sender-stays"}

const (
	venueChannel = "venue"
	streamKey    = "streamkey-of-the-audits-venue"
)

// venue is a camera and one sender. Whenever a connection ends, the sender tries the next gateway.
type venue struct {
	gateways []gateway
	site     atomic.Value       // of the gateway in use
	stays    atomic.Bool        // it tries the same gateway again
	hangUp   chan time.Duration // it ends the connection, and says how long to stay away
}

type gateway struct{ name, site, address string }

func (c *Cluster) addPush(file object) {
	c.venue = &venue{hangUp: make(chan time.Duration)}
	for i := range 2 { // the sites take turns
		for _, site := range objects(file, "sites") {
			if encoders := objects(site, "encoders"); i < len(encoders) && encoders[i]["push"] != nil {
				c.venue.gateways = append(c.venue.gateways, gateway{encoders[i]["name"].(string), site["name"].(string), encoders[i]["push"].(string)})
			}
		}
	}
	channel := addFedChannel(file, venueChannel, object{"input": "push", "key": streamKey})
	if c.Part != "" {
		channel["part"] = c.Part
		delete(objects(file, "channels")[0], "part") // outputs split in another way without parts
	}
}

// run sends until ctx ends, and notes each connection.
func (v *venue) run(ctx context.Context, note func(record.Fault)) error {
	if len(v.gateways) == 0 {
		return errors.New("no encoder takes pushes")
	}
	for turn, next := 0, 0; ctx.Err() == nil; turn++ {
		to := v.gateways[next%len(v.gateways)]
		target := "flv rtmp://" + to.address + "/live/" + streamKey
		if turn%3 == 2 {
			target = "mpegts srt://" + to.address + "?streamid=" + streamKey
		}
		v.site.Store(to.site)
		slog.Info("push", "gateway", to.name, "target", target)
		sent := record.Fault{Kind: record.Push, Nodes: []string{to.name}, Channels: []string{venueChannel}, From: time.Now()}
		away, err := v.send(ctx, target)
		if err != nil {
			return err
		}
		sent.To = time.Now()
		note(sent)
		if !v.stays.Load() {
			next++
		}
		wait(ctx, away)
	}
	return nil
}

// send runs ffmpeg until it fails or is told to hang up, and returns how long to wait before the next.
func (v *venue) send(ctx context.Context, target string) (away time.Duration, err error) {
	sender := exec.Command("ffmpeg", strings.Fields("-v error -probesize 32 -f rawvideo -pix_fmt gray -s 20x2 -r 25 -i - -f lavfi -i sine=r=48000 -shortest "+
		"-vf scale=320:180:flags=neighbor,setsar=1,format=yuv420p -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -g 50 -c:a aac -b:a 64k -flush_packets 1 -f "+target)...)
	sender.Stderr = os.Stderr
	lens, err := sender.StdinPipe()
	if err != nil {
		return 0, err
	}
	if err := sender.Start(); err != nil {
		return 0, err
	}
	defer func() {
		_ = sender.Process.Kill() // it may have ended
		_ = sender.Wait()
	}()
	for taken := time.Now().Truncate(record.FrameTime); wait(ctx, time.Until(taken)); taken = taken.Add(record.FrameTime) {
		select {
		case away := <-v.hangUp:
			return away, nil
		default:
		}
		if !draw(lens, record.PictureAt(taken)) {
			break
		}
	}
	return blip, nil
}

// draw writes a picture of two rows, and reports whether the sender took it.
func draw(to io.Writer, number int32) bool {
	pixels := make([]byte, 2*record.Bars)
	for i := range pixels {
		pixels[i] = 255 * byte(number>>(i%record.Bars)&1)
	}
	_, err := to.Write(pixels)
	return err == nil
}

// reconnect has the sender hang up for a moment, and later for some segments while a site's stores restart.
func reconnect(s *stage, a, _, _ string) {
	absences := []time.Duration{s.between(0, 1), s.between(3, 7)}
	s.after(s.between(12, 16), s.kill(s.between(1, 5)), s.at(a, layout.Store)...)
	s.group.Go(func() error {
		for _, away := range absences {
			select {
			case s.venue.hangUp <- away:
			case <-s.ctx.Done():
			}
			wait(s.ctx, 12*time.Second)
		}
		return nil
	})
}

// gatewayFails stops the whole site that takes the push.
func gatewayFails(stop func(*stage, time.Duration) fault) func(s *stage, a, b, c string) {
	return func(s *stage, _, _, _ string) {
		s.after(0, stop(s, s.between(8, 14)), s.at(s.venue.site.Load().(string))...)
	}
}

// gatewayCutOff parts the site that takes the push from the other two.
func gatewayCutOff(s *stage, a, b, c string) {
	site := s.venue.site.Load().(string)
	others := slices.DeleteFunc([]string{a, b, c}, func(other string) bool { return other == site })
	s.cutAfter(0, s.between(14, 18), false, []string{site}, others)
}

// senderStays is gatewayCutOff for a venue that comes back to the same site, whose new push has no anchor until the cut heals.
func senderStays(s *stage, a, b, c string) {
	s.venue.stays.Store(true)
	gatewayCutOff(s, a, b, c)
	s.group.Go(func() error {
		wait(s.ctx, 14*time.Second)
		s.venue.stays.Store(false)
		return nil
	})
}
