// Command wholewindow builds a lockstep whose live window never starts short, which lost: see journal/short-window.md.
// Run it from the repository's root, and then compare:
//
//	go run ./experiments/wholewindow bin/whole
//	lockstep drill scenarios/long-pause.yaml --binary bin/whole
//	lockstep drill scenarios/long-pause.yaml
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	source = "internal/store/catchup/window.go"
	rule   = "func (ch *channel) resuming() (first timeline.Slot, ok bool) {\n"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: wholewindow OUTPUT")
	}
	if err := build(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func build(output string) error {
	text, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if !strings.Contains(string(text), rule) {
		return fmt.Errorf("%s no longer has %q", source, rule)
	}
	dir, err := os.MkdirTemp("", "wholewindow")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	changed, overlay := filepath.Join(dir, "resume.go"), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {source: changed}})
	never := strings.Replace(string(text), rule, rule+"return 0, false\n", 1)
	if err := errors.Join(err, os.WriteFile(changed, []byte(never), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return err
	}
	compiler := exec.Command("go", "build", "-overlay", overlay, "-o", output, "./cmd/lockstep")
	compiler.Stderr = os.Stderr
	return compiler.Run()
}
