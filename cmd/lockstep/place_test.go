package main

import (
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/control/api"
	"lockstep/internal/plan/document"
)

func TestPlaceWritesItsCopyAsPrivatelyAsTheFile(t *testing.T) {
	dir := t.TempDir()
	place := placeCmd{File: filepath.Join(dir, "moved.yaml")}
	place.Config = filepath.Join(dir, "cluster.yaml")
	err := os.WriteFile(place.Config, []byte(fileWithChannel("")), 0o600)
	if err == nil {
		err = place.Run(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	if written, err := os.Stat(place.File); err != nil || written.Mode().Perm() != 0o600 {
		t.Errorf("the copy is %+v: %v", written, err)
	}
}

func TestPlaceLeavesArchivedChannelsOutOfItsMoves(t *testing.T) {
	file := &document.File{Channels: map[string]document.Document{"news": "{}", "archived": "{}"}}
	if keepOnly(file, []api.Listed{{Name: "news"}, {Name: "booked-since"}}); len(file.Channels) != 1 || file.Channels["news"] == "" {
		t.Errorf("it goes by %v", file.Channels)
	}
}
