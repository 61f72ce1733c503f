package origin_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// addOutput gives the cluster one output, named uk, and a backup region.
func (r *rig) addOutput(o config.Output) {
	o.Name = "uk"
	r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{r.ch}, Window: window, ArchiveSpan: config.DefaultArchiveSpan, Outputs: []config.Output{{Name: config.LiveOutput}, o}, Regions: []config.Region{{URL: "https://west"}}})
	r.publish(0, lease)
}

func uk(path string) string { return strings.Replace(path, "/live/", "/out/uk/", 1) }

func TestAnOutputsManifestsKeepViewersInIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.addOutput(config.Output{})
		for _, query := range []string{"", "?start=" + r.timeOf(r.edge-50)} {
			for _, path := range []string{master + query, mpd + query} {
				r.get(path).has("https://west/live/news/")
				r.get(uk(path)).has("https://west/out/uk/news/")
				r.get(uk(path)).lacks("/live/")
			}
		}
		r.get(uk(mpd)).has(`"../../../time?channel=news"`)
		r.get("/out/fr/news/master.m3u8").is(404)
		r.cutOff.Store(true)
		r.get("/out/fr/news/master.m3u8").is(503)
	})
}

func TestAFilterHoldsForManifestsAndDirectRequests(t *testing.T) {
	simulateParts(t, func(r *rig) {
		filter, _ := config.ParseFilter("video_height:0-240")
		r.addOutput(config.Output{Filter: filter})
		for _, path := range []string{master, mpd, "/live/news/low-latency.mpd", "/live/news/audio/media.m3u8", mpd + "?start=" + r.timeOf(r.edge-200)} {
			r.get(path).has("360p")
			r.get(uk(path)).lacks("360p")
		}
		for _, path := range []string{playlist, r.partPath(r.edge), "/live/news/360p/init.mp4", "/live/news/360p/iframe/media.m3u8"} {
			r.get(path).is(200)
			r.get(uk(path)).is(404)
		}
		filter, _ = config.ParseFilter("video_height:1;audio_bitrate:1")
		r.addOutput(config.Output{Filter: filter})
		r.get(uk(master)).is(404)
	})
}

func TestAnOutputWithSecretsTellsStrangersNothing(t *testing.T) {
	simulate(t, func(r *rig) {
		showing := func(secret string) func(*web.Request) { return func(q *web.Request) { q.Secret = []byte(secret) } }
		file := filepath.Join(r.TempDir(), "secrets")
		r.secrets.Read([]string{file})
		r.addOutput(config.Output{SecretsFile: file})
		r.get(uk(playlist), showing("sesame")).is(503)
		equal(r, "error", os.WriteFile(file, []byte("sesame\n"), 0o600), nil)
		r.secrets.Read([]string{file})
		for _, path := range []string{playlist, mpd, r.segmentPath(r.edge)} {
			r.get(uk(path), showing("sesame")).is(200)
			r.get(uk(path), showing("barley")).is(403)
			equal(r, "Cache-Control", r.get(uk(path)).is(403).CacheControl, web.Unstorable)
		}
		r.get("/out/uk/unknown/master.m3u8").is(403)
		r.get("/out/%75k%2fnews/master.m3u8").is(403)
	})
}

func TestADelayHoldsForEveryWayOfAsking(t *testing.T) {
	simulate(t, func(r *rig) {
		r.addOutput(config.Output{Delay: 59 * time.Second})
		edge := r.edge - 30
		r.get(uk(playlist)).endsAt(edge)
		r.get(uk(playlist)+"?start="+r.timeOf(edge-5)).lists(edge-5, edge+1)
		r.get(uk(playlist)+"?start="+r.timeOf(edge-5)+"&end="+r.timeOf(edge+5)).lacks("ENDLIST", fmt.Sprint(r.ch.Tracks[0].Grid.Name(edge+1)))
		r.get(uk(playlist) + "?start=" + r.timeOf(edge+5) + "&end=" + r.timeOf(edge+9)).is(404)
		equal(r, "segment", string(r.get(uk(r.segmentPath(edge))).is(200).Body), string(segmentBytes(0, edge)))
		r.get(r.segmentPath(r.edge)).is(200)
		r.get(uk(r.segmentPath(r.edge))).is(404)
		r.get(strings.Replace(uk(r.segmentPath(r.edge)), "360p/", "360p/iframe/", 1)).is(404)

		next, reloaded := r.send(uk(r.segmentPath(edge+1))).held(), r.send(uk(reload(edge+1))).held()
		r.publish(1, lease)
		r.pass(time.Second / 10)
		next.is(200)
		reloaded.endsAt(edge + 1)

		r.publish(0, -time.Second)
		r.send(uk(playlist)).held() // another region may be ahead
		r.publish(0, lease)
	})
}

func TestADelayHoldsAtAPackagerThatHearsNoStore(t *testing.T) {
	simulate(t, func(r *rig) {
		r.addOutput(config.Output{Delay: time.Hour})
		r.origin.Publish(packager.View{Channel: r.ch, FreshUntil: -1})
		r.get(r.segmentPath(r.edge - 900)).is(200)
		early := r.send(uk(r.segmentPath(r.edge - 900)))
		r.pass(5 * time.Second)
		early.is(503)
		r.get(uk(r.segmentPath(r.edge - 2000))).is(200)
	})
}

func TestADelayedOutputListsNoPartsAndServesNoneEarly(t *testing.T) {
	simulateParts(t, func(r *rig) {
		r.addOutput(config.Output{Delay: 10 * time.Second})
		r.get(uk(playlist)).endsAt(r.edge/4 - 6)
		r.get(uk(playlist)).lacks("PART")
		r.get(uk("/live/news/low-latency.mpd")).is(404)
		r.get(uk(r.partPath(r.edge - 19))).is(404)
		r.get(uk(r.partPath(r.edge - 21))).is(200)
	})
}

func TestADelayedOutputStartsAndEndsAfterItsChannel(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch.First = r.edge - 3
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.addOutput(config.Output{Delay: 10 * time.Second})
		r.get(uk(playlist)).is(404)
		r.get(uk(r.segmentPath(r.ch.First))).is(404)
		r.pass(4 * time.Second)
		for to := r.ch.First + 1; to < r.ch.End; to++ {
			r.get(uk(playlist)).lists(r.ch.First, to)
			r.get(uk(playlist)).lacks("ENDLIST")
			r.pass(1900 * time.Millisecond)
			doubtful := r.send(uk(playlist)).held() // a region whose clock is ahead lists the next by now
			r.pass(100 * time.Millisecond)
			doubtful.lists(r.ch.First, to+1)
		}
		r.get(uk(playlist)).has("ENDLIST")
		r.pass(15 * time.Second)
		r.get(uk(mpd)).has(`type="dynamic"`)
		r.pass(6 * time.Second)
		r.get(uk(mpd)).has(`type="static"`)
	})
}

func TestALongWindowSlidesWithoutTheArchive(t *testing.T) {
	simulate(t, func(r *rig) {
		r.alike, r.lowWatermark = true, r.edge-100
		r.addOutput(config.Output{Window: 2 * time.Hour})
		r.get(uk(playlist)).lists(r.edge-3599, r.edge+1)
		r.get(uk(playlist)).lacks("PLAYLIST-TYPE")
		r.get(uk(mpd)).has(`timeShiftBufferDepth="PT7200S"`)
		r.stuck = make(chan struct{})
		read := r.rowsRead.Load()
		for range 200 {
			r.publish(1, lease)
			r.get(uk(playlist) + "?_HLS_skip=YES").lists(r.get(playlist + "?_HLS_skip=YES").listed())
		}
		r.get(uk(playlist)).lists(r.edge-3599, r.edge+1)
		equal(r, "rows read", r.rowsRead.Load(), read)
	})
}

func TestALongWindowGivesUpWhatHasExpired(t *testing.T) {
	simulate(t, func(r *rig) {
		r.alike, r.expired = true, r.edge-1000
		r.addOutput(config.Output{Window: 2 * time.Hour})
		r.get(uk(playlist)).lists((r.expired+149)/150*150, r.edge+1)
		r.get(uk(mpd)).is(200)
	})
}

func TestAWindowFollowsRetentionWhileTheEdgeStandsStill(t *testing.T) {
	simulate(t, func(r *rig) {
		r.alike = true
		r.addOutput(config.Output{Window: 2 * time.Hour})
		for _, expired := range []timeline.Slot{r.edge - 1000, r.edge - 500} {
			r.expired = expired
			r.get(uk(playlist) + "?_HLS_skip=YES").has(fmt.Sprintf("MEDIA-SEQUENCE:%d\n", (expired+149)/150*150))
		}
	})
}

func TestALongWindowEndsAsTheLiveOneDoesWithParts(t *testing.T) {
	simulateParts(t, func(r *rig) {
		r.addOutput(config.Output{Window: 5 * time.Minute})
		for step := range 120 {
			r.gaps[r.edge+1] = 20 < step && step < 80
			next := r.send(uk(reloadPart(r.edge + 1))).held()
			r.publish(1, lease)
			next.lists((r.edge+1)/4-150, (r.edge+1)/4)
			_, tail, _ := strings.Cut(string(r.get(playlist).is(200).Body), "#EXT-X-PROGRAM-DATE-TIME")
			next.has(tail)
		}
	})
}

var listedPeriod = regexp.MustCompile(`<Period id="(\d+)"`)

func TestPeriodsOfAnOwnWindowKeepTheirStartAtAnyPackager(t *testing.T) {
	simulate(t, func(r *rig) {
		output := config.Output{Window: time.Minute, Delay: 8 * time.Second}
		r.addOutput(output)
		random, periodOf := rand.New(rand.NewPCG(1, 2)), map[int64]int64{}
		for step := range 400 {
			r.gaps[r.edge+1] = random.IntN(60) == 0 || r.gaps[r.edge] && random.IntN(3) > 0
			r.publish(1, lease)
			body := r.get(uk(mpd)).is(200).Body
			for n := r.edge - 33; n <= r.edge-4; n++ {
				var period int64
				for _, match := range listedPeriod.FindAllSubmatch(body, -1) {
					if start, _ := strconv.ParseInt(string(match[1]), 10, 64); start <= n {
						period = start
					}
				}
				if period == 0 || periodOf[n] != 0 && periodOf[n] != period {
					r.Fatalf("slot %d was in Period %d, and is in %d", n, periodOf[n], period)
				}
				periodOf[n] = period
			}
			if step%20 == 0 {
				fresh := newRig(r.T, r.ch)
				fresh.gaps, fresh.edge = r.gaps, r.edge
				fresh.addOutput(output)
				equal(r, "a new packager's MPD", string(fresh.get(uk(mpd)).is(200).Body), string(body))
			}
		}
	})
}

func TestADelayedOutputsMPDRunsOnAClockThatIsAsLate(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.addOutput(config.Output{Delay: 39 * time.Second})
		r.get(uk(mpd)).has(`availabilityStartTime="1970-01-01T00:00:40Z"`)
		r.get(uk(mpd) + "?start=" + r.timeOf(r.edge-50)).has(`availabilityStartTime="` + r.timeOf(r.edge-30))
	})
}

func TestAShortWindowsMPDListsThePlaceToPlay(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.addOutput(config.Output{Window: 6 * time.Second})
		r.get(uk(playlist)).lists(r.edge-2, r.edge+1)
		r.get(uk(mpd)).has(`suggestedPresentationDelay="PT10S"`, fmt.Sprintf(`<S t="%d"`, r.ch.Tracks[0].Grid.Name(r.edge-5)))
	})
}

func TestATakedownAtAMatchsEndLeavesALongWindowPlaying(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.addOutput(config.Output{Window: 10 * time.Minute})
		r.takedowns = config.Takedowns{{Channel: "news", From: r.edge - 2, To: r.edge - 1}}
		for _, path := range []string{master, playlist, mpd} {
			r.get(path).is(410)
			r.get(uk(path)).is(200)
		}
		r.get(uk(r.segmentPath(r.edge - 2))).is(410)
	})
}

func TestTheLastUpdateOfALiveMPDIsStaticAndKeepsItsPeriods(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.addOutput(config.Output{Window: time.Minute})
		periods := map[string]string{}
		for _, folder := range []string{"/live/news/", "/out/uk/news/"} {
			last := r.get(folder + "manifest.mpd")
			last.has(`type="dynamic"`, "minimumUpdatePeriod", "<Location>final-manifest.mpd<")
			periods[folder] = string(wholePeriod.Find(last.is(200).Body))
		}
		for range 2 {
			for folder, period := range periods {
				r.get(folder+"final-manifest.mpd").has(`type="static"`, period)
				r.get(folder+"final-manifest.mpd").lacks("minimumUpdatePeriod", "<Location")
			}
			r.pass(2 * time.Minute)
		}
	})
}

func (r *protectedRig) listWithNoRegionURL() {
	packagers := []config.Packager{{Name: "north-packager", Viewers: "packager.internal:8040"}}
	r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{r.ch}, Window: window, ArchiveSpan: config.DefaultArchiveSpan, Regions: []config.Region{{Packagers: packagers}}})
	r.list()
}

func TestAClearKeyMPDWithRotationNamesNoPackagersOwnAddress(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		r.ch.Protect.Rotate = time.Minute
		r.listWithNoRegionURL()
		if body := string(r.get(mpd).is(200).Body); strings.Contains(body, "packager.internal") {
			r.Error("the licence is at packager.internal")
		}
	})
}

func TestAClearKeyMPDNamesNoPackagersOwnAddress(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		r.listWithNoRegionURL()
		for _, path := range []string{mpd, mpd + "?start=" + r.timeOf(r.edge-20)} {
			r.get(path).lacks("packager.internal")
			for _, n := range []int64{r.edge, r.rotation - 1} {
				sound, pictures := r.key(1, n).ID, r.key(0, n).ID
				asked := fmt.Sprintf(`{"kids": [%q, %q]}`, base64.RawURLEncoding.EncodeToString(sound[:]), base64.RawURLEncoding.EncodeToString(pictures[:]))
				licence := r.get("/live/news/licence", func(q *web.Request) { q.Body = asked }).is(200).Body
				r.get(path).has("Laurl>data:application/json;base64," + base64.StdEncoding.EncodeToString(licence))
			}
		}
	})
}

func TestACacheIsToldToAdmitNobodyToAnOutputThatIsGone(t *testing.T) {
	simulate(t, func(r *rig) {
		r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{r.ch}, Outputs: []config.Output{{Name: "uk"}}})
		r.get("/out/uk/admission").is(200)
		r.get("/out/removed/admission").is(403)
		r.cutOff.Store(true) // it may have missed that output
		r.get("/out/removed/admission").is(503)
	})
}

// Only the race detector can fail this.
func TestAChangeOfPlanRacesWithNoRequest(t *testing.T) {
	simulate(t, func(r *rig) {
		unasked := *r.ch
		unasked.Name = "sport"
		plan := &config.Cluster{Channels: []*config.Channel{r.ch, &unasked}, Window: window}
		r.origin.Reconfigure(plan)
		go r.origin.Reconfigure(plan)
		r.get("/live/sport/master.m3u8").held()
	})
}
