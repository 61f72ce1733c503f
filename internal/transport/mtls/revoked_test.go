package mtls

import (
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

func TestARevokedUserIsToldSoOnAnOpenConnectionAndOnANewOne(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		cluster := &config.Cluster{Source: &config.Source{Name: "source"}}
		must(t, pki.Issue(dir, cluster))
		own, err := pki.Load(dir, "source")
		must(t, err)
		plan := config.Fixed(cluster)
		own.FollowRevocations(plan)
		listener := pipes{conns: make(chan net.Conn), ctx: t.Context()}
		server := Server{Credentials: own, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { Reply(w, "") })}
		go func() { must(t, server.Serve(t.Context(), listener)) }()
		user, err := pki.Load(dir, pki.OperatorName)
		must(t, err)
		client := user.Client("source")
		client.Transport.(*http.Transport).DialContext = listener.dial
		defer time.Sleep(time.Minute) // for both ends to finish closing
		defer client.CloseIdleConnections()

		must(t, Call(t.Context(), client, http.MethodGet, "https://source/", nil, new(string)))
		plan.Set(&config.Cluster{Source: cluster.Source, Revoked: []string{pki.OperatorName}})
		for range 2 {
			err := Call(t.Context(), client, http.MethodGet, "https://source/", nil, new(string))
			if StatusOf(err) != http.StatusForbidden || !strings.Contains(err.Error(), "user operator has been revoked") {
				t.Errorf("got %v", err)
			}
		}
	})
}
