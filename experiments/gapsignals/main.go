// Gapsignals measures real players on other ways to write a gap into a manifest. Each variant is a
// rewrite of the product's own manifests. From the repository's root, after npm ci in test/players:
//
//	go run ./experiments/gapsignals -only 'dash.js/.*/across-3'
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/packager/manifest"
	"lockstep/test/players/audience"
)

var gaps = map[string]audience.Gap{
	"across-1":    {Ahead: 2, Slots: 1, Tracks: audience.AllTracks},
	"across-3":    {Ahead: 2, Slots: 3, Tracks: audience.AllTracks},
	"across-5":    {Ahead: 2, Slots: 5, Tracks: audience.AllTracks},
	"join-early":  {Ahead: -1, Slots: 6, Tracks: audience.AllTracks},
	"across-8":    {Ahead: 2, Slots: 8, Tracks: audience.AllTracks},
	"across-15":   {Ahead: 2, Slots: 15, Tracks: audience.AllTracks},
	"one-video":   {Ahead: 2, Slots: 1, Tracks: []int{0}},
	"all-video":   {Ahead: 2, Slots: 1, Tracks: []int{0, 1}},
	"audio":       {Ahead: 2, Slots: 1, Tracks: []int{2}},
	"audio-4":     {Ahead: 2, Slots: 4, Tracks: []int{2}},
	"all-video-4": {Ahead: 2, Slots: 4, Tracks: []int{0, 1}},
	"join-newest": {Ahead: 0, Slots: 1, Tracks: audience.AllTracks},
	"join-2-back": {Ahead: -2, Slots: 1, Tracks: audience.AllTracks},
	"join-3-back": {Ahead: -3, Slots: 1, Tracks: audience.AllTracks},
	"join-4-back": {Ahead: -4, Slots: 1, Tracks: audience.AllTracks},
	"join-inside": {Ahead: -6, Slots: 8, Tracks: audience.AllTracks},
	"join-oldest": {Ahead: -9, Slots: 3, Tracks: audience.AllTracks},
	"join-1-back": {Ahead: -1, Slots: 1, Tracks: audience.AllTracks},
	"join-silent": {Ahead: -14, Slots: 17, Tracks: audience.AllTracks},
	"start-over":  {Ahead: -12, Slots: 2, Tracks: audience.AllTracks, Form: manifest.Event},
	"recording":   {Ahead: -12, Slots: 2, Tracks: audience.AllTracks, Form: manifest.Recording},

	"pause-4":    {Ahead: 2, Slots: 4, Pause: true},
	"pause-8":    {Ahead: 2, Slots: 8, Pause: true},
	"pause-15":   {Ahead: 2, Slots: 15, Pause: true},
	"pause-join": {Ahead: -14, Slots: 15, Pause: true},

	"audio-15":          {Ahead: 2, Slots: 15, Tracks: []int{2}},
	"all-video-15":      {Ahead: 2, Slots: 15, Tracks: []int{0, 1}},
	"join-no-audio":     {Ahead: -6, Slots: 8, Tracks: []int{2}},
	"join-no-video":     {Ahead: -6, Slots: 8, Tracks: []int{0, 1}},
	"recorded-whole":    {Ahead: -12, Slots: 3, Lead: 6, Tracks: audience.AllTracks, Form: manifest.Recording},
	"recorded-audio":    {Ahead: -12, Slots: 3, Lead: 6, Tracks: []int{2}, Form: manifest.Recording},
	"recorded-video":    {Ahead: -12, Slots: 3, Lead: 6, Tracks: []int{0, 1}, Form: manifest.Recording},
	"recorded-60":       {Ahead: -70, Slots: 60, Lead: 6, Tracks: audience.AllTracks, Form: manifest.Recording},
	"recorded-audio-60": {Ahead: -70, Slots: 60, Lead: 6, Tracks: []int{2}, Form: manifest.Recording},
	"recorded-video-60": {Ahead: -70, Slots: 60, Lead: 6, Tracks: []int{0, 1}, Form: manifest.Recording},
	"start-over-60":     {Ahead: -57, Slots: 60, Lead: 2, Tracks: audience.AllTracks, Form: manifest.Event},
	"recorded-audio-5":  {Ahead: -14, Slots: 5, Lead: 6, Tracks: []int{2}, Form: manifest.Recording},
	"recorded-video-5":  {Ahead: -14, Slots: 5, Lead: 6, Tracks: []int{0, 1}, Form: manifest.Recording},
	"recorded-to-end":   {Ahead: -12, Slots: 3, Lead: 6, Last: true, Tracks: audience.AllTracks, Form: manifest.Recording},
}

func main() {
	only := flag.String("only", "", "run the trials whose player/variant/gap matches this expression")
	parallel := flag.Int("parallel", 8, "trials at a time")
	repeat := flag.Int("repeat", 1, "runs of each trial")
	verbose := flag.Bool("v", false, "print each player's events")
	into := flag.Duration("into", 0, "how far into a slot viewers join (default: at any time)")
	flag.Parse()
	for name, gap := range gaps {
		gap.Into = *into
		gaps[name] = gap
	}
	if err := run(regexp.MustCompile(*only), *parallel, *repeat, *verbose); err != nil {
		log.Fatal(err)
	}
}

func run(only *regexp.Regexp, parallel, repeat int, verbose bool) error {
	browser, err := audience.Launch("test/players")
	if err != nil {
		return err
	}
	defer func() { _ = browser.Close() }()

	var trials errgroup.Group
	trials.SetLimit(parallel)
	for _, p := range audience.Players {
		for _, v := range variants {
			for gapName, gap := range gaps {
				name := p.Name + "/" + v.name + "/" + gapName
				if !only.MatchString(name) || !regexp.MustCompile(v.players).MatchString(p.Name) {
					continue
				}
				once := func() error {
					record, crossed, err := trial(browser, p, v, gap)
					line := fmt.Sprintf("%-44s crossed %-5v %v", name, crossed, record.Judge(audience.Rate))
					if verbose {
						line += "\n\t" + strings.Join(record.Log, "\n\t")
					}
					fmt.Println(line)
					return err
				}
				for range repeat {
					trials.Go(once)
				}
			}
		}
	}
	return trials.Wait()
}

func trial(browser *audience.Browser, p audience.Player, v variant, gap audience.Gap) (audience.Record, bool, error) {
	script := &audience.Script{Channel: audience.NewChannel(), Regions: 4}
	if v.alone {
		script.Regions = 0
	}
	if v.rewrite != nil {
		script.Rewrite = func(manifest []byte) []byte { return []byte(v.rewrite(string(manifest))) }
	}
	p.Setup, p.Advised, script.Channel.Slate, script.Unmarked = v.setup, v.advised, v.slate, v.unmarked
	script.Whole = v.whole
	ctx, cancel := context.WithTimeout(context.Background(), 45*time.Second+script.Channel.Segment.Times(max(0, gap.Ahead+gap.Slots)))
	defer cancel()
	return browser.Across(ctx, p, script, gap)
}
