//go:build system

package venue

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

var pushed = flag.Int("pushed", 4, "how many of the 50 events are pushed to; each runs about ten ffmpegs")

// together runs parts of a test at once, however few tests may run in parallel.
func together(t *testing.T, parts map[string]func(*testing.T)) {
	var running sync.WaitGroup
	for name, part := range parts {
		running.Go(func() { t.Run(name, part) })
	}
	running.Wait()
}

// The site that dies also leads the control log, which still owes the scheduler every event so far. Every other event starts with its push.
func TestEventsOutliveTheSiteThatTakesTheirPushes(t *testing.T) {
	t.Parallel()
	endTurn := takeTurn(t)
	const before, absence, after = 10, 3, 10 // seconds
	first, second := film(t, before+absence+after, "null"), film(t, after, "null", "-vf", "negate")
	c := start(t, func(c *config.Cluster) { c.WaitForSite, c.ArchiveSpan = silence, 2 })
	scheduler, doomed := c.receive(t), c.leadingSite(t)
	scheduler.setDown(true)
	var events []*event
	from := time.Now().Add(8 * time.Second).Truncate(2 * time.Second)
	for i := range max(50, *pushed+1) { // one more than those is left by its sender
		starts := from
		if i > *pushed {
			starts = from.Add(time.Duration(i) * time.Hour)
		}
		keys := object{"start": starts, "end": starts.Add(time.Hour), "end_after_silence": silence.String()}
		if (i+i/2)%2 == 0 {
			keys["start_with_push"], keys["end"] = true, nil
		}
		events = append(events, c.book(t, fmt.Sprint("match-", i), keys))
	}
	time.Sleep(time.Until(from.Add(2 * time.Second))) // by when each has begun its first segment, whatever its epoch
	senders, sent := make([]*local.Process, *pushed), make([]time.Duration, *pushed)
	var sending, killing, crowd sync.WaitGroup
	var killed time.Time
	sending.Add(*pushed)
	crowd.Add(*pushed)
	killing.Go(func() {
		sending.Wait()
		time.Sleep(before * time.Second)
		for i, sender := range senders {
			sent[i] = sentBy(t, sender)
		}
		killed = time.Now()
		c.Processes.Where(func(n config.Node) bool { return n.Place == local.SiteNames[doomed] }).Kill()
		scheduler.setDown(false)
	})
	parts := map[string]func(*testing.T){"the next test": func(*testing.T) { crowd.Wait(); endTurn() }}
	parts["a sender that has only the lost site's address"] = func(t *testing.T) {
		e := events[*pushed]
		e.t = t
		send(t, first, e.push().RTMP[doomed])
		killing.Wait()
		if end := scheduler.await(e, "input_up on_air input_down ended recorded")[state.Ended].End; end.Before(killed.Add(2 * silence)) {
			t.Errorf("it ended %v after its gateway", end.Sub(killed))
		}
	}
	for i, e := range events[:*pushed] {
		p := e.push()
		urls, isDoomed := [][]string{p.RTMP, p.SRT}[i%2], i/2%2 == 0
		url, story := urls[(doomed+2)%3], "input_up on_air input_down ended recorded"
		if isDoomed {
			url, story = urls[doomed], "input_up on_air input_down input_up input_down ended recorded"
		}
		parts[e.name] = func(t *testing.T) {
			leaveCrowd := sync.OnceFunc(crowd.Done)
			defer leaveCrowd()
			e.t = t
			sender := send(t, first, url)
			senders[i] = sender
			sending.Done()
			killing.Wait()
			wanted := (before + absence + after) * rate
			if isDoomed {
				// What the gateway held is part of the absence: some pictures that are reordered, and SRT's latency.
				wanted = int((sent[i] - []time.Duration{400, 1200}[i%2]*time.Millisecond) * rate / time.Second)
				sender.Kill()
				time.Sleep(absence * time.Second)
				began := time.Now()
				sender = send(t, second, urls[(doomed+1)%3])
				e.booked = e.firstSegment(e.state().Start)
				e.awaitMedia(began.Add(-2*time.Second), 8*time.Second) // the old push ended before that slot
				t.Log("on air again after", time.Since(began).Round(time.Millisecond))
			}
			s := e.state()
			if e.booked = e.firstSegment(s.Start); s.State != "on_air" || s.Health == api.Failing {
				t.Errorf("its state is %+v", s)
			}
			sender.Wait()
			left := time.Now()
			file, gaps := e.recording("video", left.Add(2*time.Second))
			shown := numbers(t, file)
			lacked := lacking(shown, 0, wanted)
			if isDoomed {
				lacked = append(lacked, lacking(shown, 1<<bits-after*rate, 1<<bits)...)
			}
			if len(lacked) > 0 || !isDoomed && gaps > 0 {
				t.Errorf("%s has %d gaps in %q, and lacks the pictures %v", url, gaps, e.listed("video"), lacked)
			}
			leaveCrowd()
			got := scheduler.await(e, story)
			if end := got[state.Ended].End; end.Before(left.Add(silence)) || e.state().State != "recorded" {
				t.Errorf("it ended %v after its sender, and is %+v", end.Sub(left), e.state())
			}
			t.Log("ended", got[state.Ended].End.Sub(left), "after its sender, and recorded", got[state.Recorded].Time.Sub(got[state.Ended].End), "later")
		}
	}
	together(t, parts)
}

func TestAGatewayKnowsItsSenders(t *testing.T) {
	inTurn(t)
	own, other := film(t, 40, "null"), film(t, 40, "null", "-vf", "negate")
	c := start(t)
	sorenson := filepath.Join(t.TempDir(), "film.flv") // which ffmpeg makes of -f flv alone
	ffmpeg(t, nil, "-i", own, sorenson)
	isOthers := func(number int) bool { return number >= 1<<(bits-1) }
	turnedAway := func(t *testing.T, film, url, cause string) {
		t.Helper()
		sender := send(t, film, url)
		sender.Wait()
		if said, _ := os.ReadFile(sender.Log); sender.State().Success() || !strings.Contains(string(said), cause) {
			t.Errorf("ffmpeg ended with %v and said %q, want %q", sender.State(), said, cause)
		}
	}
	together(t, map[string]func(*testing.T){
		"a test long before the start, and a new key": func(t *testing.T) {
			e := c.book(t, "tomorrow", object{"start": time.Now().Add(24 * time.Hour)})
			old := e.push()
			sender := send(t, own, old.RTMPS[2])
			e.awaitSender("RTMPS push from 127.0.0.1")
			e.awaitSender("224x128 at 30")
			if said := c.Run("status", "--channel", e.name); !strings.Contains(said, "RTMPS push from") {
				t.Errorf("status says %s", said)
			}
			e.call(t, http.MethodPost, client.ChannelPath(e.name)+"/push/rotate", nil, new(any))
			if sender.Wait(); sender.State().Success() {
				t.Error("the push outlived its key")
			}
			turnedAway(t, own, old.RTMP[0], "no channel has this stream key")
			turnedAway(t, own, old.SRT[1], "failed")
			turnedAway(t, sorenson, e.push().RTMP[0], "send H.264")
			send(t, own, strings.Replace(e.push().SRT[1], "streamid=", "streamid=#!::m=publish,r=", 1))
			e.awaitSender("SRT push from 127.0.0.1")
		},
		"a second sender and many bookings disturb no push": func(t *testing.T) {
			e := c.book(t, "rivals", nil)
			send(t, own, e.push().SRT[0])
			e.awaitMedia(time.Now(), 15*time.Second)
			turnedAway(t, other, e.push().RTMP[1], "another sender is already pushing")
			for i := range 100 { // each changes what the encoders ask of the gateways
				starts := time.Now().Add(time.Duration(100+i) * time.Hour)
				c.book(t, fmt.Sprint("later-", i), object{"start": starts, "end": starts.Add(time.Hour)})
			}
			file, gaps := e.recording("video", time.Now())
			if shown := numbers(t, file); gaps > 0 || slices.ContainsFunc(shown, isOthers) {
				t.Errorf("it has %d gaps, and shows %v", gaps, shown)
			}
		},
		"a test that is still running goes on air, in parts": func(t *testing.T) {
			e := c.book(t, "early", object{"start": time.Now().Add(9 * time.Second), "part": "1/2", "epoch": "2020-01-01T00:00:00.4Z"})
			send(t, own, e.push().SRT[2])
			file, gaps := e.recording("video", e.booked.Add(8*time.Second))
			shown := numbers(t, file)
			if lacked := lacking(shown, shown[0], shown[len(shown)-1]); gaps > 0 || len(lacked) > 0 || !isMedia(e.listed("audio")[0]) {
				t.Errorf("it lists %q, and lacks the pictures %v", e.listed("audio"), lacked)
			}
		},
		"a copied push comes back with other keyframes": func(t *testing.T) {
			c.call(t, http.MethodPut, "ladders/copied", []object{
				{"name": "video", "kind": "video", "rate": rate, "width": 224, "height": 128, "bitrate": "100k", "copy": true},
				{"name": "audio", "kind": "audio", "bitrate": "64k"},
			}, new(any))
			e := c.book(t, "copied", object{"ladder": "copied"})
			send(t, film(t, 6, "null", "-g", "60"), e.push().RTMP[0]).Wait()
			send(t, film(t, 6, "null", "-g", "30", "-vf", "negate"), e.push().SRT[1]).Wait()
			file, _ := e.recording("video", time.Now().Add(4*time.Second))
			shown := numbers(t, file)
			if lacked := append(lacking(shown, 0, 6*rate), lacking(shown, 1<<bits-6*rate, 1<<bits)...); len(lacked) > 0 {
				t.Errorf("it lists %q, and lacks the pictures %v", e.listed("video"), lacked)
			}
		},
		"a half-open connection gives way": func(t *testing.T) {
			e := c.book(t, "half-open", nil)
			stuck := send(t, own, e.push().RTMP[0])
			e.awaitMedia(time.Now(), 15*time.Second)
			stuck.Signal(syscall.SIGSTOP)
			defer stuck.Kill()
			send(t, other, e.push().RTMP[0])
			e.awaitMedia(time.Now().Add(2*time.Second), 8*time.Second)
			if file, _ := e.recording("video", time.Now()); !slices.ContainsFunc(numbers(t, file), isOthers) {
				t.Error("the new sender is not on air")
			}
		},
		"a backup push takes over": func(t *testing.T) {
			e := c.book(t, "backed", object{"feed": object{"input": "push", "backup": "push"}})
			primary := send(t, own, e.push().RTMP[0])
			e.awaitMedia(time.Now(), 15*time.Second)
			send(t, other, e.push().Backup.RTMP[1])
			e.awaitMedia(time.Now().Add(4*time.Second), 15*time.Second)
			primary.Kill()
			file, gaps := e.recording("video", time.Now().Add(6*time.Second))
			if shown := numbers(t, file); gaps > 0 || !isOthers(shown[len(shown)-1]) {
				t.Errorf("it has %d gaps, and shows %v", gaps, shown)
			}
		},
	})
}

func TestAPushFollowsItsChannelToAnotherEncoder(t *testing.T) {
	t.Parallel()
	sent, c := film(t, 90, "null"), start(t)
	e := c.book(t, "moved", nil)
	send(t, sent, e.push().RTMP[0])
	e.awaitMedia(time.Now(), 15*time.Second)
	onAirAt := func() string {
		var load api.Load
		c.call(t, http.MethodGet, "load", nil, &load)
		return load.Nodes[slices.IndexFunc(load.Nodes, func(n api.NodeLoad) bool { return n.Role == "encoder" && n.OnAir > 0 })].Name
	}
	if said, err := rig.Lockstep(t, "status", "--dir", c.Dir, "--can-stop", "ashford"); err == nil || !strings.Contains(said, "until its venue pushes to another site") {
		t.Errorf("of the gateway's site, --can-stop says %s", said)
	}
	c.Run("status", "--can-stop", "coralline", "--wait", "20s")
	had := onAirAt()
	c.call(t, http.MethodPatch, "nodes/"+had, object{"drain": true}, new(any))
	rig.Eventually(t, time.Minute, func() error {
		if onAirAt() == had {
			return fmt.Errorf("%s still has the channel", had)
		}
		return nil
	})
	// With the other sites' encoders gone, only the one that has taken the channel on can make it.
	e.awaitMedia(time.Now().Add(2*time.Second), 15*time.Second)
	c.Processes.Where(func(n config.Node) bool { return n.Role == "encoder" && n.Place != "ashford" }).Kill()
	e.awaitMedia(time.Now().Add(2*time.Second), 15*time.Second)
	file, gaps := e.recording("video", time.Now())
	shown := numbers(t, file)
	if lacked := lacking(shown, 0, shown[len(shown)-1]); gaps > 0 || len(lacked) > 0 {
		t.Errorf("after leaving %s it has %d gaps, and lacks the pictures %v", had, gaps, lacked)
	}
}

// To the gateway's site, others that are frozen are as if behind a link that has died.
func TestASenderIsSentAwayFromASiteThatIsCutOff(t *testing.T) {
	t.Parallel()
	sent, c := film(t, 60, "null"), start(t)
	e := c.book(t, "cut-off", nil)
	urls := e.push().RTMP
	sender := send(t, sent, urls[0])
	e.awaitMedia(time.Now(), 15*time.Second)
	signalOthers := func(signal os.Signal) {
		for _, p := range slices.Concat(c.Processes.At(local.SiteNames[1]), c.Processes.At(local.SiteNames[2])) {
			p.Signal(signal)
		}
	}
	signalOthers(syscall.SIGSTOP)
	cut := time.Now()
	sender.Wait()
	t.Log("sent away after", time.Since(cut).Round(time.Millisecond))
	signalOthers(syscall.SIGCONT)
	if sender.State().Success() {
		t.Fatal("the sender was kept to its end")
	}
	e.awaitSender("this site is cut off")
	send(t, sent, urls[1])
	e.awaitMedia(time.Now(), 20*time.Second)
}
