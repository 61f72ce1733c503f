package secrets

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSecretsRotateWithNoRefusal(t *testing.T) {
	var files Files
	path := filepath.Join(t.TempDir(), "secrets")
	const missing = "no file"
	for _, step := range []struct{ text, admitted string }{
		{missing, ""},
		{"old\n", "old"},
		{"", "old"}, // caught in the middle of a write
		{"\ufeffold\r\n\n# next\n  new  ", "old new"},
		{"new", "old new"},
		{"new", "new"},
		{missing, "new"},
		{strings.Repeat("old\n", maxFileBytes), "new"},
		{"\n", "new"},
		{"\n", ""},
	} {
		_ = os.Remove(path)
		if step.text != missing {
			if err := os.WriteFile(path, []byte(step.text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		files.Read([]string{path})
		files.ReadNew([]string{path})
		var admitted []string
		for _, shown := range []string{"", "# next", "ol", "old", "new"} {
			if files.Check(path, []byte(shown)) == nil {
				admitted = append(admitted, "<"+shown+">")
			}
		}
		got := strings.NewReplacer("<>", "nothing", "<", "", ">", "").Replace(strings.Join(admitted, " "))
		troubled := step.text == missing || len(step.text) > maxFileBytes
		if got != step.admitted || troubled != (len(files.Troubles()) > 0) {
			t.Fatalf("after %.20q it admits %q, want %q; troubles: %v", step.text, got, step.admitted, files.Troubles())
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("a\r\n#b\n\n c"), []byte("c"))
	f.Fuzz(func(t *testing.T, text, shown []byte) {
		var files Files
		path := filepath.Join(t.TempDir(), "secrets")
		if err := os.WriteFile(path, text[:min(len(text), maxFileBytes)], 0o600); err != nil {
			t.Fatal(err)
		}
		files.Read([]string{path})
		if absent := len(shown) == 0 || !bytes.Contains(text, shown); absent && !errors.Is(files.Check(path, shown), ErrWrong) {
			t.Errorf("%q admits %q", text, shown)
		}
	})
}

func TestAFileThatStaysUnreadableAdmitsNobody(t *testing.T) {
	var files Files
	path := filepath.Join(t.TempDir(), "secrets")
	for range 2 {
		if err := os.WriteFile(path, []byte("old"), 0o600); err != nil {
			t.Fatal(err)
		}
		for failures := range keptFor + 3 {
			files.Read([]string{path})
			if err := files.Check(path, []byte("old")); errors.Is(err, ErrWrong) || (err != nil) != (failures > keptFor) {
				t.Fatalf("after %d failed reads, the answer is %v", failures, err)
			}
			_ = os.Remove(path)
		}
	}
}
