//go:build system

package cluster

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// trustingClient accepts any server, so that only the server decides. It shows the certificate in
// file, or none if file is empty.
func trustingClient(t *testing.T, file string) *http.Client {
	var pair tls.Certificate
	if file != "" {
		var err error
		pair, err = tls.LoadX509KeyPair(file, file)
		rig.Must(t, err)
	}
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
		InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	}}}
}

func expectShutOut(t *testing.T, client *http.Client, url string) {
	t.Helper()
	status, _, err := rig.Get(t, client, url)
	if failure, _ := errors.AsType[*net.OpError](err); err == nil || failure != nil && failure.Op == "dial" {
		t.Errorf("%s should fail in the handshake, and gave %d, %v", url, status, err)
	}
}

func send(t *testing.T, client *http.Client, method, url string, body []byte) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	rig.Must(t, err)
	answer, err := client.Do(request)
	rig.Must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	rig.Must(t, err)
	return answer.StatusCode, string(text)
}

// listening returns the TCP ports on which a process listens.
func listening(t *testing.T, pid int) (ports []string) {
	own := map[string]bool{}
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	rig.Must(t, err)
	for _, file := range files {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, file.Name())) // it may have been closed since
		own[target] = true
	}
	for _, table := range []string{"tcp", "tcp6"} {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", pid, table)) // there may be no IPv6
		for line := range strings.Lines(string(text)) {
			if f := strings.Fields(line); f[3] == "0A" && own["socket:["+f[9]+"]"] {
				host, hex, _ := strings.Cut(f[1], ":")
				port, _ := strconv.ParseUint(hex, 16, 16)
				ports = append(ports, fmt.Sprint(strings.Replace(host, "0100007F", "127.0.0.1", 1), ":", port))
			}
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

func TestOnlyViewerPathsAnswerWithoutACredential(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up, d := rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(rig.Ports(t)), "--channels", "1")
	cfg, err := config.Load(local.FileIn(dir))
	rig.Must(t, err)
	foreign := t.TempDir()
	rig.Must(t, pki.Issue(foreign, cfg))
	nobody, outsider := trustingClient(t, ""), trustingClient(t, pki.NodeFile(foreign, pki.OperatorName))
	expectClosed := func(base string) {
		for _, path := range []string{"/", "/status", "/api/status", "/slots/ch001", "/archive/v1/keys/ch001?limit=1", "/debug/pprof/", "/copies/ch001/audio/init.mp4", "/record"} {
			if status, body := send(t, nobody, http.MethodGet, base+path, nil); status < 400 {
				t.Errorf("%s%s answered %d: %s", base, path, status, body)
			}
		}
	}

	for _, node := range cfg.Nodes() {
		p, ports := named(t, d, node.Name), []string{node.Address}
		switch node.Role {
		case "encoder":
			// Its gateway has a port for other encoders, and one for venues, which speaks no HTTP and wants a stream key.
			push := cfg.Gateways()[slices.IndexFunc(cfg.Gateways(), func(e config.Encoder) bool { return e.Name == node.Name })].Push
			ports = append(ports, push)
			expectShutOut(t, nobody, "http://"+push+"/healthz")
			expectShutOut(t, nobody, "https://"+push+"/healthz")
			expectKeyWanted(t, config.PushURL("rtmp", push, config.NewStreamKey()))
		case "packager":
			ports = []string{strings.TrimPrefix(p.URL, "http://"), node.Address}
			expectClosed(p.URL)
			mustFetch(t, nobody, p.URL+"/live/ch001/master.m3u8")
		}
		if got := listening(t, p.Pid); !slices.Equal(got, ports) {
			t.Errorf("%s listens on %v, and should on %v", node.Name, got, ports)
		}
		expectShutOut(t, nobody, "https://"+node.Address+"/healthz")
		expectShutOut(t, outsider, "https://"+node.Address+"/healthz")
		if status, _, _ := rig.Get(t, nobody, "http://"+node.Address+"/healthz"); status != 0 && status != http.StatusBadRequest {
			t.Errorf("%s answered %d without TLS", node.Name, status)
		}
	}
	console, err := url.Parse(d.Console)
	rig.Must(t, err)
	expectClosed("http://" + console.Host)
	expectClosed("http://" + console.Host + "/" + strings.Repeat("A", len(console.Path)-2))
	if got := listening(t, up.Pid()); !slices.Equal(got, []string{console.Host}) {
		t.Errorf("up listens on %v", got)
	}
}

// expectKeyWanted demands that a gateway lets an RTMP client neither push nor play.
func expectKeyWanted(t *testing.T, address string) {
	t.Helper()
	parsed, err := url.Parse(address)
	rig.Must(t, err)
	for _, pushes := range []bool{true, false} {
		client := gortmplib.Client{URL: parsed, Publish: pushes}
		if client.Initialize(t.Context()) == nil {
			client.Close()
			t.Errorf("%s admitted a client with a wrong key; pushing: %v", address, pushes)
		}
	}
}

func TestRoleAndSiteLimitWhatACertificateMayDo(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	const operator, store, packager, source = pki.OperatorName, "coralline-store-1", "east-packager-1", "source"
	encoders := []string{"ashford-encoder-1", "ashford-ingest"}
	const reader, scheduler, admin = "a-reader", "an-operator", "an-admin"
	for _, user := range []string{reader, scheduler, admin} {
		c.Run("certs", "user", user, "--role", user[strings.Index(user, "-")+1:])
	}
	everyone := append([]string{reader, scheduler, admin, operator, store, packager, source, "coralline-encoder-1", "coralline-ingest"}, encoders...)
	for _, admission := range []struct {
		node, request string
		body          []byte
		open          []string
	}{
		{"ashford-store-1", "PUT /ingest/ch001/1080p/init.mp4", picture.Init(c.Config.Channels[0], 0), append(encoders, admin, operator)},
		{"ashford-store-1", "GET /copies/ch001/1080p/init.mp4", nil, []string{admin, scheduler, operator, store, packager}},
		{"ashford-store-1", "GET /link", nil, []string{store, packager}},
		{"ashford-store-1", "GET /status", nil, []string{admin, scheduler, reader, operator, store, packager}},
		{"ashford-store-1", "GET /slots/ch001", nil, []string{admin, scheduler, reader, operator, packager}},
		{"ashford-store-1", "GET /metrics", nil, []string{admin, scheduler, reader, operator}},
		{"ashford-store-1", "POST /recover", nil, []string{admin, operator}},
		{"north-packager-1", "GET /status", nil, []string{admin, scheduler, reader, operator}},
		{"north-packager-1", "GET /metrics", nil, []string{admin, scheduler, reader, operator}},
		{"north-packager-1", "GET /archive/v1/keys/ch001?limit=1", nil, []string{admin, scheduler, operator, packager}},
		{source, "GET /record", nil, []string{admin, scheduler, operator, source}},
		{source, "POST /faults", []byte("{}"), []string{admin, scheduler, operator}},
		{"ashford-store-1", "POST /v1/channels/ch001/takedowns", nil, []string{admin, operator}},
		{"ashford-store-1", "POST /v1/catalog", nil, []string{admin, operator}},
		{"ashford-store-1", "POST /v1/apply", nil, []string{admin, scheduler, operator}},
		{"ashford-store-1", "GET /v1/export", nil, []string{admin, scheduler, reader, operator}},
		{"ashford-store-1", "GET /control/plan", nil, []string{admin, scheduler, reader, operator}},
		{"ashford-store-1", "GET /control/image", nil, []string{admin, operator, packager}},
		{"ashford-store-1", "POST /control/recover", nil, []string{admin, operator}},
		{"ashford-store-1", "POST /control/bootstrap", nil, []string{admin, operator}},
		{"ashford-store-1", "DELETE /control/forks", nil, []string{admin, operator}},
		{"ashford-store-1", "POST /control/changes", nil, append(encoders, store, packager, source, "coralline-encoder-1", "coralline-ingest")},
		{"ashford-store-1", "POST /control/progress", nil, []string{packager}},
		{"north-packager-1", "GET /control/takedowns", nil, []string{admin, scheduler, reader, operator}},
		{"north-packager-1", "GET /incidents", nil, []string{admin, scheduler, reader, operator}},
	} {
		method, path, _ := strings.Cut(admission.request, " ")
		for _, holder := range everyone {
			status, text := send(t, c.Credentials(holder).Client(admission.node), method, "https://"+c.Processes.Named(admission.node).Address+path, admission.body)
			if open := slices.Contains(admission.open, holder); open == (status == http.StatusForbidden) || status == http.StatusNotFound {
				t.Errorf("%s on %s as %s: %d %s", admission.request, admission.node, holder, status, text)
			}
		}
	}
}

func TestEncoderTakesFramesOnlyUnderItsSitesKey(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{Edit: func(next *config.Cluster) { next.Channels[0].First += 2 }})
	// The source gets a file in which Ashford's and Coralline's encoders have changed places, so each
	// receives true frames under the other site's key.
	crossed, err := config.Load(c.File)
	rig.Must(t, err)
	a, b := &crossed.Sites[0].Encoders[0], &crossed.Sites[2].Encoders[0]
	a.Address, b.Address = b.Address, a.Address
	_, err = local.Save(c.File+".crossed", crossed)
	rig.Must(t, err)
	c.Processes.Named("source").Argv[3] = c.File + ".crossed"
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()

	ch, o := c.Config.Channels[0], operate(t, c)
	slot := ch.SlotAt(time.Now())
	listed(t, c.Viewers(0), ch, "audio", slot, slot+1)
	if got := fmt.Sprintln(o.slot(0, ch, slot)[0].Own, o.slot(1, ch, slot)[0].Own, o.slot(2, ch, slot)[0].Own); got != "absent complete absent\n" {
		t.Errorf("the sites' copies are %s", got)
	}
	if log, _ := c.Processes.Named("ashford-encoder-1").LogTail(); !strings.Contains(log, "feed key") {
		t.Errorf("the encoder does not say why:\n%s", log)
	}
}
