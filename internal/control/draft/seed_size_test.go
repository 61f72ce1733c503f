package draft_test

import (
	"bytes"
	"os"
	"regexp"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func TestAFirstPlanWhoseSegmentsNoStoreWouldTakeIsRefused(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/cluster.example.yaml")
	if err != nil {
		t.Fatal(err)
	}
	text = bytes.Replace(text, regexp.MustCompile(`bitrate: \w+`).Find(text), []byte("bitrate: 100M"), 1)
	text = regexp.MustCompile(`segment: [\d./]+`).ReplaceAll(text, []byte("segment: 8"))
	cluster, err := config.Parse(text, "/etc/lockstep")
	if err != nil {
		t.Fatal(err)
	}
	if config.CheckWorkable(nil, cluster, time.Unix(0, 0)) == nil {
		t.Fatal("validate passes the file")
	}
	file, _, err := document.Split(text, "/etc/lockstep")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := draft.Seed(file, "format", time.Unix(0, 0)); err == nil {
		t.Error("a new cluster takes it")
	}
	if _, err := draft.Import(draft.Inheritance{File: file}, "import", time.Unix(0, 0)); err != nil {
		t.Errorf("a cluster that runs so cannot be upgraded: %v", err)
	}
}
