package wire

import "testing"

func FuzzKeptInput(f *testing.F) {
	seed := KeptInput{Folder: "/data/input", Channels: []KeptFiles{{Channel: "match", Files: 2, Oldest: "a.ts"}}, Alarm: "line\r\nbreak"}
	if got := ParseKeptInput(seed.Header()); got.Alarm != seed.Alarm || got.Channels[0] != seed.Channels[0] {
		f.Errorf("it reads back as %+v", got)
	}
	f.Add(seed.Header())
	f.Fuzz(func(t *testing.T, header string) {
		if k := ParseKeptInput(header); len(k.Channels) > MaxKeptChannels {
			t.Errorf("it lists %d channels", len(k.Channels))
		}
	})
}
