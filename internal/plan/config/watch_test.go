package config

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func watched(t *testing.T) (*Edits, string) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(path, []byte("before"), 0o600); err != nil {
		t.Fatal(err)
	}
	return WatchEdits(path), path
}

func TestAFileIsNotReadUntilItsWriterHasFinished(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of writers")
	}
	e, path := watched(t)
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteString("the first half"); err != nil {
		t.Fatal(err)
	}
	for range 5 {
		if e.poll() {
			t.Fatal("it reads half a file")
		}
	}
	if err := file.Close(); err != nil || !e.poll() {
		t.Fatalf("it does not read the finished file: %v", err)
	}
}

func TestAFileThatCouldNotBeReadIsReadAgainThoughItHasNotChanged(t *testing.T) {
	e, path := watched(t)
	aside := path + ".aside"
	if err := os.WriteFile(path, []byte("and after"), 0o600); err != nil || e.poll() || !e.poll() {
		t.Fatalf("the change is not seen at the second look: %v", err)
	}
	if err := os.Rename(path, aside); err != nil || e.readFile().Err == nil {
		t.Fatalf("the read does not fail: %v", err)
	}
	if err := os.Rename(aside, path); err != nil || !e.poll() {
		t.Fatalf("it does not try again: %v", err)
	}
	if edit := e.readFile(); string(edit.Content) != "and after" || e.poll() {
		t.Fatalf("it reads %+v, or goes on trying", edit)
	}
}
