//go:build system

package install

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/test/needs"
	"lockstep/test/rig"
)

// kubernetes is a real API server and controller manager, with no nodes. The test takes the kubelet's place.
type kubernetes struct {
	t   *testing.T
	dir string
}

// startKubernetes uses three ports from the given one. Its default namespace admits only restricted pods.
func startKubernetes(t *testing.T, port int) kubernetes {
	for _, program := range []string{"etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm"} {
		_, err := exec.LookPath(program)
		needs.Require(t, program, err)
	}
	k := kubernetes{t, t.TempDir()}
	in := func(name string) string { return filepath.Join(k.dir, name) }
	etcd, peers := fmt.Sprint("http://127.0.0.1:", port+1), fmt.Sprint("http://127.0.0.1:", port+2)
	run(t, k.dir, "openssl", "genrsa", "-out", "accounts.key", "2048")
	rig.Must(t, os.WriteFile(in("tokens"), []byte("test,test,1,system:masters\n"), 0o600))
	k.run("kubectl", "config", "set-cluster", "test", fmt.Sprint("--server=https://127.0.0.1:", port), "--certificate-authority", in("apiserver.crt"))
	k.run("kubectl", "config", "set-credentials", "test", "--token", "test")
	k.run("kubectl", "config", "set-context", "test", "--cluster", "test", "--user", "test")
	k.run("kubectl", "config", "use-context", "test")
	killAtTheEnd(t, rig.Background(t, "etcd", "--data-dir", in("etcd"), "--listen-client-urls", etcd, "--advertise-client-urls", etcd, "--listen-peer-urls", peers))
	killAtTheEnd(t, rig.Background(t, "kube-apiserver", "--etcd-servers", etcd, "--cert-dir", k.dir, "--token-auth-file", in("tokens"),
		"--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1", "--secure-port", fmt.Sprint(port), "--endpoint-reconciler-type", "none",
		"--service-cluster-ip-range", "10.0.0.0/24", "--service-account-issuer", "test",
		"--service-account-key-file", in("accounts.key"), "--service-account-signing-key-file", in("accounts.key")))
	rig.Eventually(t, time.Minute, func() error {
		_, err := k.try("kubectl", "label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
		return err
	})
	killAtTheEnd(t, rig.Background(t, "kube-controller-manager", "--kubeconfig", in("config"), "--secure-port=0", "--leader-elect=false",
		"--controllers", "statefulset,disruption,serviceaccount"))
	return k
}

// killAtTheEnd spares a test a server's slow shutdown.
func killAtTheEnd(t *testing.T, p *local.Process) { t.Cleanup(p.Kill) }

func (k kubernetes) try(argv ...string) (string, error) {
	cmd := exec.CommandContext(k.t.Context(), argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "HOME="+k.dir, "KUBECONFIG="+filepath.Join(k.dir, "config"))
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", argv, err, output)
	}
	return string(output), err
}

func (k kubernetes) run(argv ...string) string {
	k.t.Helper()
	output, err := k.try(argv...)
	rig.Must(k.t, err)
	return output
}

func (k kubernetes) get(into any, what ...string) {
	rig.Must(k.t, json.Unmarshal([]byte(k.run(slices.Concat([]string{"kubectl", "get", "-o", "json"}, what)...)), into))
}

func (k kubernetes) evict(pod string) error {
	order := filepath.Join(k.dir, "eviction.json")
	rig.Must(k.t, os.WriteFile(order, fmt.Appendf(nil, `{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, pod), 0o600))
	_, err := k.try("kubectl", "create", "--raw", "/api/v1/namespaces/default/pods/"+pod+"/eviction", "-f", order)
	return err
}

// pod is what the test reads of one, and the process that stands for it.
type pod struct {
	Metadata struct{ Name string }
	Spec     struct {
		NodeSelector map[string]string
		Containers   []struct {
			Args      []string
			Lifecycle struct {
				PreStop struct{ Exec struct{ Command []string } }
			}
			ReadinessProbe, LivenessProbe probe
		}
		Volumes []struct {
			Projected struct {
				Sources []struct{ Secret secretSource }
			}
		}
	}

	root, probes string // its file system, and where it answers in place of its own address
	process      *local.Process
}

type probe struct {
	HTTPGet struct {
		Path string
		Port int
	}
}

type secretSource struct {
	Name     string
	Optional bool
	Items    []struct{ Key, Path string }
}

// inRoot moves the paths of a pod's mounts into its folder, and its probes to its own port.
func (p *pod) inRoot(text string) string {
	probes := fmt.Sprint("--probes=:", p.Spec.Containers[0].ReadinessProbe.HTTPGet.Port)
	return strings.NewReplacer("/etc/lockstep", p.root+"/etc", "/var/lib/lockstep", p.root+"/data", probes, "--probes="+p.probes).Replace(text)
}

func (p *pod) command(program string, args []string) []string {
	argv := []string{program}
	for _, arg := range args {
		argv = append(argv, p.inRoot(arg))
	}
	return argv
}

// start gives a pod the files that its volumes name, and runs its container's command.
func (k kubernetes) start(p *pod, program string, port int) {
	p.root, p.probes = k.t.TempDir(), fmt.Sprint("127.0.0.1:", port)
	rig.Must(k.t, os.MkdirAll(filepath.Join(p.root, "etc", "certs"), 0o700))
	secrets := map[string]map[string][]byte{}
	var all struct {
		Items []struct {
			Metadata struct{ Name string }
			Data     map[string][]byte
		}
	}
	k.get(&all, "secrets")
	for _, secret := range all.Items {
		secrets[secret.Metadata.Name] = secret.Data
	}
	for _, volume := range p.Spec.Volumes {
		for _, source := range volume.Projected.Sources {
			for _, item := range source.Secret.Items {
				text, has := secrets[source.Secret.Name][item.Key]
				if has {
					rig.Must(k.t, os.WriteFile(filepath.Join(p.root, "etc", item.Path), []byte(p.inRoot(string(text))), 0o440))
				} else if !source.Secret.Optional {
					k.t.Fatalf("%s needs %s of the Secret %s", p.Metadata.Name, item.Key, source.Secret.Name)
				}
			}
		}
	}
	p.process = rig.Background(k.t, p.command(program, p.Spec.Containers[0].Args)...)
}

// ask returns nil if a probe succeeds. No answer may have a body.
func (p *pod) ask(t *testing.T, which probe) error {
	status, body, err := rig.Get(t, http.DefaultClient, "http://"+p.probes+which.HTTPGet.Path)
	if len(body) > 0 {
		t.Errorf("a probe of %s is told %q", p.Metadata.Name, body)
	}
	if status != http.StatusOK {
		return fmt.Errorf("%s answers %s with %d: %w", p.Metadata.Name, which.HTTPGet.Path, status, err)
	}
	return nil
}

func (k kubernetes) awaitReady(p *pod) {
	rig.Eventually(k.t, 45*time.Second, func() error { return p.ask(k.t, p.Spec.Containers[0].ReadinessProbe) })
	k.run("kubectl", "patch", "pod", p.Metadata.Name, "--subresource", "status", "-p", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}`)
}

// preStop runs a pod's hook, which is given a shorter wait.
func (k kubernetes) preStop(p *pod, program, wait string) error {
	_, err := k.try(append(p.command(program, p.Spec.Containers[0].Lifecycle.PreStop.Exec.Command[1:]), "--wait="+wait)...)
	return err
}
