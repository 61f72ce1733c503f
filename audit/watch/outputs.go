package watch

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"lockstep/audit/record"
)

const viewersOfAnOutput = 3

// startOutputs gives each output some viewers, who change channel, track and region on every request.
func (w *watcher) startOutputs(ctx context.Context) error {
	for name, output := range w.cluster.Outputs {
		if name == record.Split {
			w.startInserters(ctx)
			continue
		}
		secret, err := os.ReadFile(output.SecretsFile)
		if err != nil && output.SecretsFile != "" {
			return err
		}
		for range viewersOfAnOutput {
			w.tasks.Go(func() {
				for sleep(ctx, rand.N(time.Second)) {
					w.visit(ctx, name, string(bytes.TrimSpace(secret)))
				}
			})
		}
	}
	return nil
}

// visit reads a playlist and a slate that it lists. It then asks for the programme, whether that is listed or not.
func (w *watcher) visit(ctx context.Context, output, secret string) {
	channel := int32(rand.N(len(w.cluster.Channels)))
	ch := w.cluster.Channels[channel]
	oldest, edge := w.seen(channel)
	if edge == 0 {
		return
	}
	blank := record.View{Exchange: record.Exchange{Channel: channel, Track: int32(rand.N(len(ch.Tracks)))}, Output: output}
	track := ch.Tracks[blank.Track]
	if secret != "" && rand.N(8) == 0 {
		blank.Intruder, secret = true, anyOf([]string{"", secret[1:], secret + "0"})
	}
	if entries := w.view(ctx, blank, secret); len(entries) > 0 {
		if e := anyOf(entries); e.Slate && !e.Part && !e.Gap {
			slate := blank
			slate.Slate, slate.Slot, slate.Path = true, e.Slot, fmt.Sprintf("slate/%d.m4s", e.Name)
			w.view(ctx, slate, secret)
		}
	}
	blank.Slot = max(oldest, edge-rand.Int64N(8))
	paths := []string{fmt.Sprintf("%d.m4s", track.Cut(blank.Slot).Name)}
	if track.Kind == "video" {
		paths = append(paths, "iframe/"+paths[0])
	}
	if ch.Parts > 0 {
		paths = append(paths, fmt.Sprintf("part/%d.m4s", track.Parted.Cut(blank.Slot*ch.Parts+rand.N(ch.Parts)).Name))
	}
	blank.Path = anyOf(paths)
	live := record.Exchange{Node: w.anyPackager()}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	w.get(brief, w.others, &live, fmt.Sprintf("/live/%s/%s/%s", ch.Name, track.Name, blank.Path))
	blank.Live = live.Hash
	w.view(ctx, blank, secret)
}

// view sends the request that v describes to any packager, and records it. It returns a playlist's entries.
func (w *watcher) view(ctx context.Context, v record.View, secret string) []record.Entry {
	ch := w.cluster.Channels[v.Channel]
	r := request{method: http.MethodGet, path: fmt.Sprintf("/out/%s/%s/%s/%s", v.Output, ch.Name, ch.Tracks[v.Track].Name, v.Path)}
	if v.Path == "" {
		r.path += "media.m3u8"
	}
	if secret != "" {
		r.header = map[string]string{"Lockstep-CDN-Secret": secret}
	}
	v.Node = w.anyPackager()
	body := w.send(ctx, w.others, &v.Exchange, r).body
	v.Sealed = bytes.Contains(body, []byte("seig"))
	if v.Path == "" && v.Done() {
		l, err := parseHLS(body, v.Track, ch.Parts)
		if err != nil {
			v.Problem = err.Error()
		}
		v.Entries, v.Slot = l.entries, l.last
	}
	if v.Status != 0 || ctx.Err() == nil {
		w.out.Add(func(r *record.Record) { r.Views = append(r.Views, v) })
	}
	return v.Entries
}
