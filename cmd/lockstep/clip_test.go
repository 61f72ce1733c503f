package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lockstep/internal/archive/clip/cliptest"
	"lockstep/internal/operator/local"
)

func TestAClipReplacesAFileThatAppearsMeanwhileOnlyWithForce(t *testing.T) {
	const other = "another's clip"
	for _, force := range []bool{false, true} {
		ch := local.ReferenceChannel(0, 0.01, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
		recording, file := cliptest.NewRecording(ch, "xx"), filepath.Join(t.TempDir(), "goal.mp4")
		saveOther := sync.OnceValue(func() error { return os.WriteFile(file, []byte(other), 0o600) })
		origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if saveOther() == nil {
				recording.ServeHTTP(w, r)
			}
		}))
		command := clipCmd{Origin: origin.URL, Channel: ch.Name, Start: instant{ch.Start(ch.First)}, End: instant{ch.Start(ch.First + 2)}, Output: file, Force: force}
		err := command.Run(t.Context())
		origin.Close()
		if kept, _ := os.ReadFile(file); (err == nil) != force || (string(kept) == other) == force {
			t.Errorf("with force %t, the file has %.20q: %v", force, kept, err)
		}
	}
}

func TestWithNoLinksOnlyOneOfTwoClipsGetsAName(t *testing.T) {
	for _, force := range []bool{false, true} {
		command := clipCmd{Output: filepath.Join(t.TempDir(), "goal.mp4"), Force: force}
		if first, second := command.reserveOutput(), command.reserveOutput(); first != nil || (second == nil) != force {
			t.Errorf("with force %t: %v, and then %v", force, first, second)
		}
	}
}
