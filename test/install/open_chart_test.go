//go:build system

package install

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/openbug"
	"lockstep/test/rig"
)

func TestHelmUpgradesTheChartsDisksAndPorts(t *testing.T) {
	t.Parallel()
	k, file := startKubernetes(t, rig.Ports(t)), filepath.Join(t.TempDir(), "cluster.yaml")
	helm := func(verb, push string, more ...string) (string, error) {
		text := "sites: [{name: a, stores: [{name: store, address: 'store:7000'}], encoders: [{name: encoder, address: 'encoder:7001', push: 'encoder:" + push + "'}]}]"
		rig.Must(t, os.WriteFile(file, []byte(text), 0o600))
		chart := filepath.Join(rig.Root(t), "deploy", "helm", "lockstep")
		// Helm 3 always applies changes from the client's side.
		return k.try(append([]string{"helm", verb, "lockstep", chart, "--set-file", "clusterFile=" + file, "--server-side=false"}, more...)...)
	}
	_, err := helm("install", "1935")
	rig.Must(t, err)

	dropped := openbug.Expect(t, "helm-upgrade-drops-udp-ports", "has no 1936/UDP")
	_, err = helm("upgrade", "1936")
	rig.Must(t, err)
	ports := k.run("kubectl", "get", "service", "encoder", "-o", "jsonpath={range .spec.ports[*]}{.port}/{.protocol} {end}")
	for _, port := range []string{"1936/TCP", "1936/UDP"} {
		if !strings.Contains(ports, port) {
			dropped.Errorf("the Service has no %s, but %s", port, ports)
		}
	}

	refused := openbug.Expect(t, "helm-cannot-enlarge-a-disk", "StatefulSet.apps \"store\" is invalid")
	if output, err := helm("upgrade", "1936", "--set", "store.disk=9Ti"); err != nil {
		refused.Error(output)
	}
}
