//go:build system

package install

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

type service struct{ Command, Volumes, Ports []string }

func containerFile(t *testing.T, name string) []byte {
	text, err := os.ReadFile(filepath.Join(rig.Root(t), "deploy", "container", name))
	rig.Must(t, err)
	return text
}

// buildAsTheImageDoes runs the container file's build on just the files that it copies.
func buildAsTheImageDoes(t *testing.T) (program string) {
	text, source, out := string(containerFile(t, "Containerfile")), t.TempDir(), t.TempDir()
	for _, copied := range regexp.MustCompile(`(?m)^COPY ([^-].*) \S+$`).FindAllStringSubmatch(text, -1) {
		run(t, rig.Root(t), slices.Concat([]string{"cp", "-r"}, strings.Fields(copied[1]), []string{source})...)
	}
	build := regexp.MustCompile(`(?m)^RUN (.*go build.*)$`).FindStringSubmatch(text)[1]
	run(t, source, "sh", "-c", strings.ReplaceAll(build, "/out", out))
	return filepath.Join(out, "lockstep")
}

// inFolder returns a service's command, with a folder for the container's root.
func inFolder(root, program string, s service) []string {
	moved := strings.NewReplacer("/etc/lockstep", root, "/var/lib/lockstep", root)
	argv := []string{program}
	for _, arg := range s.Command {
		argv = append(argv, moved.Replace(arg))
	}
	return argv
}

// expectServicesFit checks what plain processes cannot show: host names, volumes and published ports.
func expectServicesFit(t *testing.T, program string, services map[string]service) {
	root := t.TempDir()
	run(t, root, inFolder(root, program, services["operator"])...)
	cluster, err := config.Load(filepath.Join(root, "cluster.yaml"))
	rig.Must(t, err)
	for _, n := range cluster.Nodes() {
		s := services[n.Host()]
		if !slices.Contains(s.Command, n.Role) || !slices.Contains(s.Command, "--name="+n.Name) {
			t.Errorf("the service %s does not run the %s %s", n.Host(), n.Role, n.Name)
		}
		if n.Data != "" && !slices.Contains(s.Volumes, n.Name+":/var/lib/lockstep") {
			t.Errorf("%s has no volume of its own", n.Name)
		}
	}
	for _, p := range cluster.Packagers() {
		if _, port, _ := net.SplitHostPort(p.Viewers); !strings.HasSuffix(services[p.Name].Ports[0], ":"+port) {
			t.Errorf("%s does not publish its viewers' port, %s", p.Name, port)
		}
	}
}

// No engine is used. Every service's host becomes this one.
func TestTheComposeFilesCommandsMakeAWorkingCluster(t *testing.T) {
	t.Parallel()
	var compose struct{ Services map[string]service }
	rig.Must(t, yaml.Unmarshal(containerFile(t, "compose.yaml"), &compose))
	program, root := buildAsTheImageDoes(t), t.TempDir()
	expectServicesFit(t, program, compose.Services)

	setup, file := inFolder(root, program, compose.Services["operator"]), filepath.Join(root, "cluster.yaml")
	for i, arg := range setup {
		if last := strings.LastIndex(arg, "=") + 1; compose.Services[arg[last:]].Command != nil {
			setup[i] = arg[:last] + "127.0.0.1"
		}
	}
	run(t, root, append(setup, fmt.Sprint("--port=", rig.Ports(t)))...)
	cluster, err := config.Load(file)
	rig.Must(t, err)
	for _, n := range cluster.Nodes() {
		if n.Role == "store" {
			run(t, root, program, "format", "--config", file, "--name", n.Name)
		}
		rig.Background(t, inFolder(root, program, compose.Services[n.Name])...)
	}
	for _, p := range cluster.Packagers() {
		rig.Eventually(t, time.Minute, func() error {
			_, playlist, err := rig.Get(t, http.DefaultClient, p.ViewerURL()+"/live/ch001/audio/media.m3u8")
			if strings.Count(string(playlist), "#EXTINF") <= strings.Count(string(playlist), "#EXT-X-GAP") {
				return fmt.Errorf("%s lists no media in %q: %w", p.Name, playlist, err)
			}
			return nil
		})
	}
}
