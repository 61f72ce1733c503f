//go:build system

package encoders

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/test/rig"
)

// Stores wait for an encoder that stays connected, and list gaps on time only once it has hung up.
func TestTheScriptHangsUpWhileItsFeedIsSilent(t *testing.T) {
	t.Parallel()
	var uploads atomic.Int32
	store := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		uploads.Add(1)
		defer uploads.Add(-1)
		_, _ = io.Copy(io.Discard, r.Body)
	}))
	t.Cleanup(store.Close)
	key, err := x509.MarshalPKCS8PrivateKey(store.TLS.Certificates[0].PrivateKey)
	rig.Must(t, err)
	credential := filepath.Join(t.TempDir(), "credential.pem")
	rig.Must(t, os.WriteFile(credential, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: store.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	), 0o600))

	start := func(argv ...string) *os.Process {
		cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		cmd.Stderr = t.Output()
		rig.Must(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd.Process
	}
	awaitUploads := func(want int32) {
		t.Helper()
		rig.Eventually(t, time.Minute, func() error {
			if open := uploads.Load(); open != want {
				return fmt.Errorf("%d uploads are open, want %d", open, want)
			}
			return nil
		})
	}
	address := fmt.Sprint("udp://127.0.0.1:", rig.Ports(t)+1)
	start(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), store.URL+"/ingest/studio", "25", credential, credential, address, fmt.Sprint(time.Now().Unix()*90000))
	for range 2 {
		sender := start("ffmpeg", "-nostdin", "-v", "error", "-re", "-f", "lavfi", "-i", "smptebars=size=160x90:rate=25[out0];sine[out1]",
			"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-g", "5", "-output_ts_offset", "600", "-f", "mpegts", address)
		awaitUploads(2)
		rig.Must(t, sender.Kill())
		awaitUploads(0)
	}
}

// ffmpeg fails if its probe of a feed that is back ends before a keyframe. This one fails every time.
func TestTheScriptTriesAFeedSeveralTimesBeforeItGivesUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	rig.Must(t, os.Symlink("/bin/true", filepath.Join(dir, "ffprobe")))
	script := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), "-", "25", "-", "-", "udp://127.0.0.1:1", "0")
	script.Env = append(os.Environ(), "FFMPEG=false", "PATH="+dir+":"+os.Getenv("PATH"))
	said, err := script.CombinedOutput()
	if tries := bytes.Count(said, []byte("waiting for the feed")) + 1; err == nil || tries != 10 {
		t.Errorf("it ended with %v after %d tries:\n%s", err, tries, said)
	}
}

// The script is killed at its first command after it has started to wait for the feed. A child that lived on would keep the feed's port.
func TestAScriptThatIsKilledAsItStartsAChildLeavesNone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for name, text := range map[string]string{
		"ffprobe": `[[ $* == *udp:* ]] && sleep 20 &>/dev/null && echo it lived on >&2`,
		"trap":    `set -T; trap '[[ $BASHPID != $$ || ${1-} != await_feed || ! $(jobs -pr) ]] || kill -KILL $$' DEBUG`,
	} {
		rig.Must(t, os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/bash\n"+text), 0o700))
	}
	script := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), "-", "25", "-", "-", "udp://127.0.0.1:1", "0")
	script.Env = append(os.Environ(), "FFMPEG=false", "PATH="+dir+":"+os.Getenv("PATH"), "BASH_ENV="+filepath.Join(dir, "trap"))
	said, err := script.CombinedOutput()
	if script.ProcessState.Exited() || bytes.Contains(said, []byte("it lived on")) {
		t.Errorf("it ended with %v:\n%s", err, said)
	}
}
