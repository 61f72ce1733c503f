//go:build system

package cluster

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/test/rig"
)

// Every kind of node logs as it starts, so a cluster goes live only if none of them ends or waits for its log.
func TestNodesRunWhateverBecomesOfTheirLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(reader, writer *os.File) error{
		"closed": func(reader, _ *os.File) error { return reader.Close() },
		"full": func(_, writer *os.File) error {
			raw, err := writer.SyscallConn()
			if err != nil {
				return err
			}
			return raw.Write(func(fd uintptr) bool {
				for err == nil { // until it would block
					_, err = syscall.Write(int(fd), make([]byte, 4096))
				}
				return true
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			rig.Must(t, err)
			t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
			rig.Must(t, spoil(reader, writer))
			rig.Must(t, syscall.SetNonblock(int(writer.Fd()), false))
			c := rig.New(t, rig.Options{})
			for _, p := range c.Processes {
				node := exec.CommandContext(t.Context(), p.Argv[0], p.Argv[1:]...)
				node.Stderr = writer
				rig.Must(t, node.Start())
				t.Cleanup(func() { _ = node.Wait() })
			}
			c.AwaitLive()
		})
	}
}

func TestHostFindsItsNodesByAddressAndPassesOnSIGHUP(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{})
	host := rig.Background(t, rig.Binary(t), "host", "--config", c.File)
	says := func(words string) {
		rig.Eventually(t, time.Minute, func() error {
			rig.Must(t, host.Failure())
			if log, _ := os.ReadFile(host.Log); !strings.Contains(string(log), words) {
				return errors.New("its log lacks " + words)
			}
			return nil
		})
	}
	says("started")
	host.Signal(syscall.SIGHUP)
	says("read the cluster file again")
	c.AwaitLive()
}
