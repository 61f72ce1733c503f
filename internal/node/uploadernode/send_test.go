package uploadernode

import (
	"crypto/tls"
	"fmt"
	"io"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// BenchmarkSend writes parts to a store that throws them away.
func BenchmarkSend(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: b.TempDir(), Port: 1, Channels: 1, BitrateScale: 1, Start: time.Now()})
	must(err)
	must(pki.Issue(c.Credentials, c))
	store := &c.Sites[0].Stores[0]
	creds, err := pki.Load(c.Credentials, store.Name)
	must(err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", creds.ServerTLS())
	must(err)
	defer listener.Close()
	store.Address = listener.Addr().String()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, accepted)
		}
	}()
	conn, err := newPool(store.Name, config.Fixed(c), creds).dial(b.Context())
	must(err)
	defer conn.Close()

	for _, size := range []int{12 << 10, 100 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			part := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				must(conn.send(part, time.Minute))
			}
		})
	}
}
