//go:build system

package cluster

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
	"lockstep/test/rig"
)

// serveAPI answers the control API at the last site's member, from a log in memory. No node runs.
func serveAPI(t *testing.T, c *rig.Cluster) (stop func()) {
	text, err := os.ReadFile(c.File)
	rig.Must(t, err)
	file, _, err := document.Split(text, c.Dir)
	rig.Must(t, err)
	seed, err := draft.Seed(file, "format", time.Now())
	rig.Must(t, err)
	plan, member := state.New(), c.Config.Sites[2].Member()
	log := &loneLog{machine: plan, results: map[string]raftlog.Result{}}
	_, err = log.Propose(t.Context(), raftlog.Proposal{Data: seed.Encode()})
	rig.Must(t, err)
	listener, err := net.Listen("tcp", member.Address)
	rig.Must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	server, done := mtls.Server{Credentials: c.Credentials(member.Name), Handler: api.New(plan, log, time.Now), Log: slog.New(slog.DiscardHandler)}, make(chan error)
	go func() { done <- server.Serve(ctx, listener) }()
	return func() {
		cancel()
		rig.Must(t, <-done)
	}
}

func TestTheAPIsCommandsTellAConflictFromAMistake(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{Channels: 4, Size: local.Size{Groups: 2}, Edit: func(next *config.Cluster) {
		for _, ch := range next.Channels {
			ch.First, ch.Group = ch.SlotFrom(time.Now().Add(-time.Hour)), next.Channels[0].Group
		}
		next.Channels[2].External = true
	}})
	stop := serveAPI(t, c)
	c.Run("certs", "user", "maria", "--role", "operator")
	run := func(code int, command string, prints ...string) string {
		t.Helper()
		output, err := rig.Lockstep(t, append(strings.Fields(command), "--dir", c.Dir)...)
		got := 0
		if exit, failed := errors.AsType[*exec.ExitError](err); failed {
			got = exit.ExitCode()
		}
		for _, want := range append(prints, "") {
			if got != code || !strings.Contains(output, want) {
				t.Fatalf("%s: exited with %d, want %d and %q:\n%s", command, got, code, want, output)
			}
		}
		return output
	}
	at := func(d time.Duration) string { return time.Now().Add(d).UTC().Format(time.RFC3339) }

	run(2, "channel set ch001 --ned", "unknown flag")
	run(2, "cue --channel ch001 --duration 30", "duration")
	create := "channel create final ladder=ladder-1 feed.input=srt://:9000?mode=listener&streamid=#!::r=a,m=b feed.offset=0 segment=1.920 --user maria --json"
	run(0, create, `"created":true`, `streamid=#!::r=a,m=b"`, `"segment":1.920`)
	run(0, create, `"created":false`)
	run(client.ExitConflict, "channel create final ladder=ladder-1", "exists")
	run(client.ExitMistake, "channel create other ladder=none", "there is no ladder")
	run(client.ExitMistake, "channel set final end", "expected key=value")
	run(0, "channel set final --if-match 2 end="+at(time.Hour), "end:")
	run(client.ExitConflict, "channel set final --if-match 2 end=", "has changed")
	run(client.ExitNotFound, "channel get other")
	run(client.ExitForbidden, "channel set ch001 archive_retention=1m --user maria", "only an admin")
	run(0, "channel end ch002", "end:")
	run(0, "channel list", "final", "open")
	run(0, "history --channel final", "maria", "create channel final", "operator")

	run(0, "cue --channel ch003 --duration 20s --return 5s --json", `"return"`)
	erase := "takedown --channel ch001 --start " + at(-30*time.Minute) + " --end " + at(-29*time.Minute)
	run(client.ExitForbidden, erase+" --yes --user maria")
	run(0, erase, "Nothing was changed")
	if output := run(0, "history --channel ch001"); strings.Contains(output, "takedown") {
		t.Errorf("a takedown without --yes was made:\n%s", output)
	}
	run(0, erase+" --yes", "Taken down: ch001")
	run(0, "place --yes", "It moves")

	exported, edited := filepath.Join(c.Dir, "exported.yaml"), filepath.Join(c.Dir, "edited.yaml")
	text := run(0, "export", "name: final", "moves:", c.Config.Sites[0].Stores[0].Data)
	rig.Must(t, os.WriteFile(exported, []byte(text), 0o600))
	rig.Must(t, os.WriteFile(edited, []byte(text+"  - {name: late, ladder: ladder-1, group: "+config.GroupLabel(c.Config.Channels[0].Group)+", start: "+at(time.Hour)+"}\n"), 0o600))
	run(0, "apply "+edited+" --config "+exported+" --json", `{"count":1,"steps":[{"action":"create","kind":"channel","name":"late"}]}`)
	run(0, "channel delete late", "Deleted late")

	stop()
	run(client.ExitUnknown, "channel end ch001", "may or may not")
}
