package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileIsKnownThroughALink(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "cluster.yaml"), filepath.Join(dir, "current")
	if os.WriteFile(file, nil, 0o600) != nil || os.Symlink(dir, link) != nil {
		t.Fatal("the files cannot be made")
	}
	if !isSameFile(file, filepath.Join(link, "cluster.yaml")) || isSameFile(file, link) {
		t.Error("it goes by how the paths are spelt")
	}
}
