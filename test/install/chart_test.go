//go:build system

package install

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// ownAuthority makes a company's root and an intermediate for Lockstep, and hands that over as docs/access.md says.
const ownAuthority = `set -e
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=Root -keyout root.key -out root.crt
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=Lockstep -keyout lockstep.key -out lockstep.crt -CA root.crt -CAkey root.key -days 400
mkdir -m 700 certs && cat lockstep.crt root.crt lockstep.key > certs/authority.pem`

// It follows docs/kubernetes.md, for two sites and a tiebreaker under a company's own authority. Every Service's name becomes this host.
func TestTheChartsPodsStartByThemselvesAndOutliveALostVolume(t *testing.T) {
	t.Parallel()
	program, office, port := rig.Binary(t), t.TempDir(), rig.Ports(t)
	k, chart, file := startKubernetes(t, port+100), filepath.Join(rig.Root(t), "deploy", "helm", "lockstep"), filepath.Join(office, "cluster.yaml")
	run(t, office, "sh", "-c", ownAuthority)
	run(t, office, program, "init", "--port", fmt.Sprint(port), "--data", "/var/lib/lockstep", "--channels", "2", "--bitrate-scale", "0.02", "--start-in", "0s",
		"--tiebreaker", "coralline", "--stores", "ashford=127.0.0.1", "--stores", "brennan-point=127.0.0.1", "--stores", "coralline=127.0.0.1",
		"--packagers", "north=127.0.0.1", "--packagers", "south=127.0.0.1", "--source", "127.0.0.1")
	run(t, office, program, "certs", "user", "can-stop", "--role", "reader", "--config", file)
	run(t, office, "mv", "certs/authority.pem", ".")
	k.run("kubectl", "create", "secret", "generic", "lockstep-certs", "--from-file", filepath.Join(office, "certs"))

	install := []string{"helm", "install", "lockstep", chart, "--set-file", "clusterFile=" + file, "--set", "operator=operator", "--set", "feedPorts={5000}"}
	if output, _ := k.try(install...); !strings.Contains(output, "a zone of its own") {
		t.Errorf("three sites with no zones: %s", output)
	}
	oneSite := k.run("helm", "template", chart, "--set-file", "clusterFile="+file, "--set", "places={ashford}", "--set", "issuerRef.name=company")
	if strings.Count(oneSite, "kind: StatefulSet") != 2 || strings.Count(oneSite, "kind: Certificate") != 2 {
		t.Errorf("a site with two nodes has:\n%s", oneSite)
	}
	k.run(append(install, "--values", filepath.Join(chart, "three-zones.yaml"))...)

	cluster, err := config.Load(file)
	rig.Must(t, err)
	var made struct{ Items []*pod }
	rig.Eventually(t, 30*time.Second, func() error {
		made.Items = nil                                                     // or JSON would be merged into the last answer
		if k.get(&made, "pods"); len(made.Items) != len(cluster.Nodes())+1 { // one is the operator's
			return fmt.Errorf("there are %d pods:\n%s", len(made.Items), k.run("kubectl", "get", "events"))
		}
		return nil
	})
	pods := map[string]*pod{}
	for i, p := range made.Items {
		if p.Spec.Containers[0].Args != nil {
			pods[p.Metadata.Name] = p
			k.start(p, program, port+110+i)
		}
	}
	for _, p := range pods {
		k.awaitReady(p)
	}
	fedFrom := time.Now().Add(4 * time.Second) // earlier slots are gaps, since the channels began before the source
	time.Sleep(time.Until(fedFrom))
	lost, other := pods["ashford-store-1-0"], pods["brennan-point-store-1-0"]
	if zone := "topology.kubernetes.io/zone"; lost.Spec.NodeSelector[zone] == other.Spec.NodeSelector[zone] {
		t.Error("two sites share a zone")
	}

	// Each site's hook allows the first stop. Neither the budget nor a hook allows a second.
	rig.Must(t, k.preStop(lost, program, "30s"))
	check := rig.Background(t, program, "check", "--config", file, "--for", "14s")
	time.Sleep(2 * time.Second)
	rig.Eventually(t, 20*time.Second, func() error { return k.evict(lost.Metadata.Name) })
	lost.process.Kill()
	if err := k.evict(other.Metadata.Name); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		t.Errorf("a second eviction gave %v", err)
	}
	if k.preStop(other, program, "0s") == nil {
		t.Error("a second site's hook lets it stop")
	}

	rig.Must(t, os.RemoveAll(filepath.Join(lost.root, "data")))
	rig.Must(t, lost.process.Start())
	k.awaitReady(lost)
	rig.Must(t, lost.ask(t, lost.Spec.Containers[0].LivenessProbe))
	if log := run(t, office, "cat", lost.process.Log); strings.Count(log, "the cluster is new") > 1 || !strings.Contains(log, "both other sites have admitted this store") {
		t.Errorf("the store did not know that it had lost its votes:\n%s", log)
	}
	if check.Wait(); !check.State().Success() {
		t.Error(run(t, office, "cat", check.Log))
	}
	_, playlist, err := rig.Get(t, http.DefaultClient, cluster.Packagers()[0].ViewerURL()+"/live/ch001/audio/media.m3u8?start="+fedFrom.UTC().Format(time.RFC3339))
	if strings.Count(string(playlist), "#EXTINF") < 6 || strings.Contains(string(playlist), "#EXT-X-GAP") {
		t.Errorf("viewers got %v:\n%s", err, playlist)
	}
}
