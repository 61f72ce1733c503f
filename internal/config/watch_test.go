package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchTakesGoodFilesAndKeepsThePreviousOneOtherwise(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "cluster.yaml"), example(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)))
		write := func(text string) {
			if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		write(text)
		live, err := Watch(t.Context(), path, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		expect := func(channels int, refusal string) {
			t.Helper()
			err := live.Refusal()
			if got := len(live.Current().Channels); got != channels || (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
				t.Fatalf("%d channels and %v; want %d and %q", got, err, channels, refusal)
			}
		}
		write(text + "  - {name: late, ladder: studio, start: 2030-01-01T00:01:00Z, colour: red}\n")
		expect(2, "colour: unknown key")
		write(strings.Replace(text, "rate: 25,", "rate: 50, ", 1))
		expect(2, "timeline")
		write(text + "  - {name: late, ladder: studio, start: 2030-01-01T00:01:00Z}\n")
		expect(3, "")
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		expect(3, "no such file")
	})
}
