package console

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/transport/pki"
)

// everyCall lists those that tell of the cluster or change it.
func everyCall() []string {
	calls := []string{
		"GET /api/report", "GET /api/incidents", "GET /api/channels/ch001", "GET /api/channels/ch001/incidents",
		"GET /preview/north-packager-1/ch001/master.m3u8", "GET /api/channels/ch001/clip",
	}
	for _, call := range controlCalls {
		calls = append(calls, call.method+" "+controlPath+strings.NewReplacer("{channel}", "ch001", "{event}", "7").Replace(call.path))
	}
	return calls
}

func TestAControlRoomShowsNothingBeforeSignInOrAfterSignOut(t *testing.T) {
	r := newRig(t, forRoom)
	maria := r.as("maria")
	r.expect(200, `"name":"maria","role":"operator"`, "GET /api/report", "", maria...)
	r.expect(204, "", "DELETE /api/session", "", maria...)
	for _, call := range everyCall() {
		r.expect(401, "sign in", call, "")
		r.expect(401, "has ended", call, "", maria...)
	}
	r.expectNoCall()
}

func TestAControlRoomsConsoleRefusesACredentialThatCouldMakeChanges(t *testing.T) {
	r := newRig(t, forRoom)
	for _, name := range []string{"maria", pki.OperatorName} {
		_, err := New(Options{Config: r.Config, Credentials: r.load(name), TLS: r.TLS})
		if err == nil || !strings.Contains(err.Error(), "runs as a reader") {
			t.Errorf("as %s: %v", name, err)
		}
	}
}

func TestOnlyAUserOfThisClusterWhoHasTheKeySignsIn(t *testing.T) {
	r := newRig(t, forRoom)
	const keyStart = "-----BEGIN PRIVATE KEY"
	adminsCertificate, _, _ := strings.Cut(r.credential(pki.OperatorName), keyStart)
	_, readersKey, _ := strings.Cut(r.credential("wall"), keyStart)
	for _, attempt := range [][2]string{
		{"", "not a user's credential"},
		{adminsCertificate, "not a user's credential"},
		{adminsCertificate + keyStart + readersKey, "not a user's credential"},
		{r.credential("authority"), ""},
		{r.credential("ashford-store-1"), "of the node ashford-store-1"},
		{newRig(t, forRoom).credential("maria"), "not valid in this cluster"},
	} {
		r.expect(403, attempt[1], "POST /api/session", attempt[0])
	}
	r.expect(413, "too large", "POST /api/session", r.credential("maria")+strings.Repeat("\n", maxRequest))
}

func FuzzSignIn(f *testing.F) {
	r := newRig(f, forRoom)
	f.Add(r.credential("ashford-store-1"))
	f.Add(r.credential("ca"))
	f.Fuzz(func(t *testing.T, text string) {
		w := r.send("POST /api/session", text)
		if w.Code/100 != 4 {
			t.Errorf("it answers %d %s", w.Code, w.Body)
		}
	})
}

func TestRevokingAUserEndsTheirSessions(t *testing.T) {
	r := newRig(t, forRoom)
	maria, wall := r.as("maria"), r.as("wall")
	revoking := *r.cluster
	revoking.Revoked = []string{"maria"}
	r.Config.Set(&revoking)
	r.expect(401, "maria has been revoked", "GET /api/report", "", maria...)
	r.expect(403, "maria has been revoked", "POST /api/session", r.credential("maria"))
	r.expect(200, "", "GET /api/report", "", wall...)
}

func TestAChangeIsMadeWithItsUsersCredential(t *testing.T) {
	for _, served := range []string{forRoom, forOne, underUp} {
		r := newRig(t, served)
		headers := append(r.as("maria"), "Idempotency-Key", "k1", "If-Match", `"6"`)
		w := r.expect(200, "srt://truck", "PATCH /api/v1/channels/a%2Fb?dry_run=true", `{"end":"soon"}`, headers...)
		got := <-r.calls
		if got != `maria PATCH /v1/channels/a%2Fb?dry_run=true {"end":"soon"} "6" k1` || w.Header().Get("ETag") != `"7"` {
			t.Errorf("served %s, the API got %q, and the page %v", served, got, w.Header())
		}
		if strings.Contains(w.Body.String(), "opensesame") {
			t.Errorf("the page got a passphrase: %s", w.Body)
		}
		w = r.expect(422, "it is too late", "POST /api/v1/channels/refused/end", "", headers...)
		if !strings.HasPrefix(w.Header().Get("Content-Type"), "text/plain") {
			t.Errorf("an error is %s", w.Header().Get("Content-Type"))
		}
	}
}

func TestOnlyTheCallForAPushAddressShowsASecret(t *testing.T) {
	r := newRig(t, forRoom)
	r.expect(200, "opensesame", "GET /api/v1/channels/ch001/push", "", r.as("maria")...)
	<-r.calls
	if w := r.expect(200, "srt://truck", "GET /api/v1/channels/push", "", r.as("maria")...); strings.Contains(w.Body.String(), "opensesame") {
		t.Errorf("a channel named push shows %s", w.Body)
	}
}

func TestNoChangeOrClipIsPassedOnForAReaderOrAGuest(t *testing.T) {
	r := newRig(t, forOne) // whose own credential is an admin's
	wall, admin := r.as("wall"), r.as(pki.OperatorName)
	for _, call := range everyCall() {
		if !strings.HasPrefix(call, "GET") || strings.HasSuffix(call, "/clip") || strings.HasSuffix(call, "/push") {
			r.expect(403, "sign in to do this", call, "{}")
			r.expect(403, "wall has the role reader", call, "{}", wall...)
		}
	}
	for _, call := range []string{"PUT /api/v1/revocations/maria", "POST /api/v1/channels/ch001/takedowns", "POST /api/sites/ashford/kill", "POST /api/channels/ch001/drop"} {
		r.expect(405, "", call, "{}", admin...)
	}
	r.expect(400, "JSON", "PUT /api/v1/channels/final", "{", admin...)
	r.expectNoCall()
}

func TestUnderUpTheAddressIsEnoughButAReaderStaysAReader(t *testing.T) {
	r := newRig(t, underUp)
	r.expect(403, "role reader", "POST /api/sites/ashford/kill", "", r.as("wall")...)
	r.expect(401, "has ended", "POST /api/v1/channels/ch001/end", "", "Authorization", "Bearer stale")
	r.expect(200, "", "POST /api/v1/channels/ch001/end", "", "Idempotency-Key", "k1")
	got := <-r.calls
	if got != "operator POST /v1/channels/ch001/end k1" {
		t.Errorf("the API got %q", got)
	}
}

func TestSessionsEndWhenIdleAndOneUserCannotCrowdOutAnother(t *testing.T) {
	var s sessions
	start := time.Now()
	wall, first, busy := s.begin(&user{Name: "wall"}, start), s.begin(&user{Name: "maria"}, start), s.begin(&user{Name: "maria"}, start)
	s.use(busy, start.Add(time.Hour))
	for range 2 * maxSessions {
		s.begin(&user{Name: "maria"}, start.Add(time.Second))
	}
	if len(s.open) != maxSessions+1 || s.use(first, start) != nil || s.use(wall, start) == nil {
		t.Errorf("the wrong %d sessions are open", len(s.open))
	}
	s.endIdle(start.Add(sessionIdle + time.Minute))
	if len(s.open) != 1 || s.use(busy, start) == nil {
		t.Errorf("%d sessions are left", len(s.open))
	}
}
