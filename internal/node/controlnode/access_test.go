package controlnode_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// A node that hands in a fork has its takedowns adopted, which must not let an encoder's credential erase anything.
func TestOnlyStoresAndPackagersBringTakedownsFromAFork(t *testing.T) {
	c := start(t)
	member, _ := c.nodes.Load("a")
	await(t, "a's own member has the plan", func() bool {
		status := member.(*controlnode.Node).Status()
		return status.Quorum && status.Member.Applied.Revision > 0
	})
	at := member.(*controlnode.Node).Status().Share.Position
	at.Hash++
	for i, holder := range []string{config.IngestName("a"), "s"} {
		item := follower.Item{Key: state.TakedownsKey("news"), Revision: 1000, Value: json.RawMessage(document.Of(config.Takedowns{{Channel: "news", From: int64(i), To: 9}}))}
		fork := document.Of(map[string]any{"at": at, "fork": []follower.Item{item}})
		client := raftlog.NewClient(func(ctx context.Context, node string) (net.Conn, error) {
			return (&tls.Dialer{Config: c.credentials(holder).ClientTLS(node)}).DialContext(ctx, "tcp", c.known.Store(node).Address)
		})
		await(t, "the member answers with a quorum", func() bool { // a follower asks again too
			err := mtls.Call(t.Context(), client, http.MethodPost, "http://a"+follower.Path, []byte(fork), &struct{}{})
			if err != nil && !strings.Contains(err.Error(), "has no quorum") {
				t.Fatal(err)
			}
			return err == nil
		})
	}
	await(t, "the packager's takedown is obeyed", func() bool { return c.live("n").Takedowns().Has(config.Takedown{Channel: "news", From: 1, To: 9}) })
	if all := c.live("n").Takedowns(); len(all) != 1 {
		t.Errorf("the takedowns are %v", all)
	}
}

func TestAnObserverWhoseOwnUserIsRevokedAdmitsNobody(t *testing.T) {
	c := start(t)
	for _, name := range []string{"console", "ruth"} {
		must(t, pki.IssueUser(c.known.Credentials, c.known, name, pki.Reader))
	}
	own := c.credentials("console")
	own.FollowRevocations(controlnode.NewObserver(c.known, own).Follow(t.Context()))
	text, err := os.ReadFile(pki.NodeFile(c.known.Credentials, "ruth"))
	must(t, err)
	ruth, err := own.OfUser(text)
	must(t, err)
	must(t, c.apply(c.first+"\nrevoked: [Console]\n"))
	await(t, "ruth's session ends", func() bool { return own.CheckUser(ruth) != nil })
}

func TestATakedownAndARevocationGetThroughAnotherGroupsPackager(t *testing.T) {
	c := startFrom(t, twoGroups)
	c.stop("s")
	must(t, c.apply(c.first+"revoked: [maria]\n"))
	await(t, "n has heard", func() bool { return len(c.live("n").Current().Revoked) > 0 })
	c.live("n").TakeDown(config.Takedown{Channel: "news", From: 1, To: 9})
	c.stop(stores...)
	c.start("s")
	await(t, "s has heard", func() bool { return len(c.live("s").Current().Revoked) > 0 && len(c.live("s").Takedowns()) > 0 })

	c.stop("n", "s")
	c.start("s")
	if alone := c.live("s"); len(alone.Current().Revoked) == 0 || len(alone.Takedowns()) == 0 {
		t.Error("a restart has made it forget them")
	}
}

func TestAnEncoderGetsOnlyItsSitesPassphrasesAndNoneOnceItHasLeft(t *testing.T) {
	const feed = `  tv: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360}]
channels:
  - name: match
    ladder: tv
    group: default
    start: 2100-01-01T00:00:00Z
    feed: {input: {a: "srt://:9000?mode=listener&passphrase=secret-of-a", b: "srt://:9001?mode=listener&passphrase=secret-of-b", c: "srt://:9002?mode=listener&passphrase=secret-of-c"}}
`
	c := startFrom(t, twoGroups)
	must(t, c.apply(c.first+feed))
	shown := func(holder string) (all string) {
		for path, method := range map[string]string{follower.Path: http.MethodPost, controlnode.Prefix + "share": http.MethodGet} {
			var answer json.RawMessage
			_ = c.callReading(t, outcome.Newest, holder, method, path, &answer) // a refusal shows nothing
			all += string(answer)
		}
		return all
	}
	await(t, "e gets its own both ways", func() bool { return strings.Count(shown("e"), "secret-of-a") == 2 })
	if strings.Contains(shown("e"), "secret-of-b") || strings.Contains(shown(config.IngestName("a")), "secret-of") {
		t.Error("an encoder gets a passphrase that it does not need")
	}
	must(t, c.apply(regexp.MustCompile(`, \{name: e2[^}]*\}`).ReplaceAllString(c.first+feed, "")))
	await(t, "e2 gets none", func() bool { return !strings.Contains(shown("e2"), "secret-of") })
}

// reading is a transport that states a version, as a node's does. With 0 it states none.
type reading struct {
	http.RoundTripper
	version outcome.Version
}

func (r reading) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.version != 0 {
		request.Header.Set("Lockstep-Reads", strconv.Itoa(int(r.version)))
	}
	return r.RoundTripper.RoundTrip(request)
}

// callReading calls store a as a node whose release reads a version.
func (c *cluster) callReading(t *testing.T, version outcome.Version, holder, method, path string, answer any) error {
	client := &http.Client{Transport: reading{c.credentials(holder).Client("a").Transport, version}}
	return mtls.Call(t.Context(), client, method, "https://"+c.known.Store("a").Address+path, []byte("{}"), answer)
}

func TestOnlyAnEncoderOfTheLastReleaseGetsThePlanOnceTheGateIsOpen(t *testing.T) {
	c := start(t)
	member, _ := c.nodes.Load("a")
	await(t, "a's own member has a quorum", func() bool { return member.(*controlnode.Node).Status().Quorum })
	for _, holder := range []string{config.IngestName("a"), "s"} {
		for _, reads := range []outcome.Version{0, outcome.OldestPeer, outcome.Newest} {
			err := c.callReading(t, reads, holder, http.MethodPost, follower.Path, &struct{}{})
			refused := reads == 0 || holder == "s" && reads < outcome.Newest
			if refused != (mtls.StatusOf(err) == http.StatusUpgradeRequired) {
				t.Errorf("%s, which reads version %d, got %v", holder, reads, err)
			}
		}
	}
}
